#!/usr/bin/env python3
"""An earlier candidate, `old`, is rolled back and still stuck. v2 then has a strictly guarded ramp, whose window seals. v2 is patched to
double its price, ramped again and waived. A backfill into the sealed window is now billed unguarded. In the control `old` is not stuck."""
from books import *
def main():
    c = Cluster("c", *FAST)
    c.ok("deploy", "old", "--jar", priced(), "--set", "picky=1"); c.ok("deploy", "v2")
    c.ok("ramp", "set", "old", "50", "--by", "buckets", "--first", "x", "--allow-unseen")
    at = next_window(c, 2); sent(c, [event("x", at=at + 1, **({} if CONTROL else {"bad": True}))])
    if not CONTROL: until(lambda: c.status()["stuck"], 30, "old is stuck")
    c.ok("rollback"); next_window(c, 10)
    plan = ["ramp", "start", "v2", "--steps", "50,100", "--over", "1h", "--by", "buckets", "--first", "acme", "--allow-unseen"]
    c.ok(*plan)
    until(lambda: c.send([event("other")]) and ramp(c).get("percent") == 50, 60, "the first step")
    start = next_window(c, 10)
    sent(c, [event("acme", at=start + 1, value=100)])
    c.ok("rollback"); c.sealed(10, start); time.sleep(5)
    c.ok("patch", "v2", "--set", "scale=2"); c.ok(*plan, "--expect-diff", "m")
    need(shown(c, "waive", "v2").returncode == 0, "the waiver"); time.sleep(3)
    sent(c, [event("acme", at=start + 1, value=1000)], "adjusted", backfill=True)
    c.ok("patch", "old", "--like", "v1")
    return {"m": 1100}, invoice(c, "acme", start, start + 10, 10)
run(main)
