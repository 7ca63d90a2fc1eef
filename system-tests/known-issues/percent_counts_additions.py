#!/usr/bin/env python3
"""A step's percentage is a share of additions to rows, not of events, so a 5% step can carry half of the events.

One tenant (`--last`) sends half of the events, of a type with 20 definitions. 100 others send one event each for each
of its 100. --control gives that type one definition."""
from ramps import *

def test():
    c = Cluster("--windows", "2s,10s", "--lateness", "4s", "--grace", "1s")
    meters = c.file("meters.json", [{"name": f"m{i}", "type": "vm"} for i in range(1 if CONTROL else 20)])
    c.options += ["--meters", meters]
    with c:
        c.run("deploy", "v2", "--meters", meters)
        c.background(lambda: [event("large", "vm") for _ in range(100)] + [event(f"tenant-{i}") for i in range(100)], .3)
        time.sleep(12)
        at = secs(json.loads(c.run("ramp", "set", "v2", "5", "--last", "large", "--json").stdout)["effective_from"])
        rows = [r for r in c.sealed(2, at + 2)["totals"] if r["meter"] in ("m", "m0")]
        share = 100 * sum(r["count"] for r in rows if r["owner"] == "v2") / sum(r["count"] for r in rows)
        return "v2 has about 5% of the events", "v2 has about 5% of the events" if 3 <= share <= 7 else f"v2 has {share:.0f}% of the events"

main(test)
