#!/usr/bin/env python3
"""A window has 100 in time and a backfill of 1,000. `patch --recompute` doubles the price, and ends. Before the window seals, a plain
patch sets the price for new events to 5. The earlier backfill is then restated at 5. The control patches after the seal."""
from books import *
def main():
    c = Cluster("c", "--windows", "2s,40s", "--lateness", "4s", "--grace", "1s", "--jar", priced())
    start = c.log_time() // 40 * 40
    if c.log_time() > start + 8: start = next_window(c, 40)
    at = c.log_time() + 1; wait_for(c, at)
    sent(c, [event("acme", at=at, value=100)])
    wait_for(c, at + 6)
    sent(c, [event("acme", at=at, value=1000)], "adjusted", backfill=True)
    c.ok("patch", "v1", "--set", "price=2", "--recompute")
    need('"recomputed"' in actions(c), "the recompute has ended")
    if CONTROL: invoice(c, "acme", start, start + 40, 40)
    need(shown(c, "patch", "v1", "--set", "price=5").returncode == 0, "the plain patch")
    need(CONTROL or c.log_time() < start + 43, "the patch came before the seal")
    return {"m": 2200}, invoice(c, "acme", start, start + 40, 40)
run(main)
