#!/usr/bin/env python3
"""Plain patches of both versions come while `rollback --recompute` is under way. Earlier events and backfills keep the base's old price."""
from books import *
def main():
    job = priced(); c = Cluster("c", "--windows", "2s,30s", "--lateness", "4s", "--grace", "1s", "--jar", job)
    c.ok("deploy", "v2", "--jar", job, "--set=price=0.9"); ramped(c, ["a"], "--tolerance", "20")
    start = next_window(c, 30); sent(c, [event("a", at=start + 1, value=100)]); wait_for(c, start + 7)
    sent(c, [event("a", at=start + 1, value=1000)], "adjusted", backfill=True)
    first = meanwhile(c, "rollback", "--recompute"); until(lambda: '"rollback"' in actions(c), 20, "the rollback", .02)
    rest = [meanwhile(c, "patch", "v2", "--set=price=5")]; first.result(); rest[0].result()
    shown(c, "patch", "v1", "--set=price=5"); need(c.log_time() < start + 35, "all came before the seal")
    got = invoice(c, "a", start, start + 30, 30); trail(c)
    return ({"m": 1100}, 0, 0), (got, shown(c, "patch", "v1", "--set=price=6", "--recompute").returncode, shown(c, "retire", "v2").returncode)
run(main)
