#!/usr/bin/env python3
"""Under --tolerance 10 a row has 10,000 in time and a backfill of 1,000 cached. `patch v2 --recompute` makes cached usage free, and another
1,000 cached is backfilled. Then a plain patch changes nothing that bills. The base has 12,000, so the guard allows no less than 10,800.
The control leaves out the plain patch."""
from books import *
def main():
    job = cached(); c = Cluster("c", "--windows", "2s,40s", "--lateness", "4s", "--grace", "1s", "--jar", job)
    c.ok("deploy", "v2", "--jar", job); ramped(c, ["a"], "--tolerance", "10")
    start = next_window(c, 40)
    sent(c, [event("a", at=start + 1, value=10000)]); wait_for(c, start + 8)
    sent(c, [event("a", at=start + 1, value=1000, cached=True)], "adjusted", backfill=True)
    c.ok("patch", "v2", "--set", "cached=0", "--recompute"); time.sleep(2)
    sent(c, [event("a", at=start + 1, value=1000, cached=True)], "adjusted", backfill=True); time.sleep(2)
    if not CONTROL: c.ok("patch", "v2", "--set", "cached=0", "--set", "note=x")
    need(c.log_time() < start + 43, "all came before the seal")
    bill = invoice(c, "a", start, start + 40, 40)["m"]; time.sleep(3); say("the invoice is", bill, "and the ramp is", ramp(c)["phase"])
    return "at least 10800", "at least 10800" if bill >= 10800 else bill
run(main)
