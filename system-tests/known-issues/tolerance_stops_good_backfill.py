#!/usr/bin/env python3
"""Under `--tolerance 10`, one small backfill rolls back a candidate whose row is 1% off, with the backfill counted.

v2 rounds each amount up to a whole number. --control sends the same event late, but in time."""
from ramps import *

def test():
    with Cluster("--windows", "2s,10s", "--lateness", "8s", "--grace", "1s", heap="512m") as c:
        c.run("deploy", "v2", "--jar", c.jar("m.add(e.value().setScale(0, RoundingMode.CEILING));"))
        c.background(lambda: [event("acme", value=100)])
        c.run("ramp", "start", "v2", "--steps", "99,100", "--over", "10m", "--by", "buckets", "--first", "acme", "--tolerance", "10")
        at = until("a window of v2", lambda: (lambda t: t if "v2" in c.owners(2, t) else None)(time.time() - 2), 90)
        if not CONTROL: c.sealed(2, at)
        c.send([event("acme", at=at, value=0.5)], "accepted" if CONTROL else "adjusted"); time.sleep(12)
        say(c.trail()); say(c.usage("acme", at // 2 * 2, at // 2 * 2 + 2, 2))
        phase = c.status()["ramp"]["phase"]
        return "the plan goes on", "the plan goes on" if phase not in ("rolled_back", "stopped") else phase

main(test)
