#!/usr/bin/env python3
"""The guard of a ramp that has ended copies rows that two builds of the base computed.

Two events of 1 fall in one window of v2. The old builds bill 2. Both versions are then patched with --recompute, v1 to
tenfold and v2 to a hundredfold, so a build bills 2, 20 or 200. --control does not patch v2."""
from ramps import *
def test():
    with Cluster("--windows", "2s", "--lateness", "40s", "--grace", "1s", heap="512m") as c:
        c.background(lambda: [event(f"t{i}", value=0) for i in range(40)])
        c.run("deploy", "v2", "--set", "scale=1"); c.run("ramp", "start", "v2", "--over", "20m", "--steps", "50,100", "--first", "acme")
        until("the first step", lambda: "v2" in json.dumps(c.owners(2, time.time() - 2)), 90)
        at = int(time.time()); c.send([event("acme", at=at)])
        until("the window to be final", lambda: c.window(2, at).get("status") == "final"); time.sleep(1)
        c.run("rollback")
        c.run("patch", "v1", "--set", "scale=10", "--recompute")
        if not CONTROL: c.run("patch", "v2", "--set", "scale=100")
        c.send([event("acme", at=at)])
        w = c.sealed(2, at, "acme"); row = w["totals"][0]; say(w); print(c.trail())
        good = "a sealed sum that one build computes"
        return good, good if row["sum"] in ("2", "20", "200") else f"a sealed sum of {row['sum']}"
main(test)
