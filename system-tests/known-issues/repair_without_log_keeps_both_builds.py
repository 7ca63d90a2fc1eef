#!/usr/bin/env python3
"""The base gets a plain patch during a guard, and the log no longer has a window's first event. The repair seals both builds' rows.

Two events of 1 fall in one window of the candidate. The old build bills 2, and the new one 20.
--control: the log outlasts the window.
"""
from ramps import *
def test():
    with Cluster("--windows", "2s", "--lateness", "40s", "--grace", "1s", heap="512m") as c:
        c.run("retention", "--log", "600s" if CONTROL else "2s")
        c.background(lambda: [event(f"t{i}", value=0) for i in range(40)])
        c.run("deploy", "v2", "--set", "scale=1")
        c.run("ramp", "start", "v2", "--over", "20m", "--steps", "50,100", "--first", "acme")
        until("the first step", lambda: "v2" in c.owners(2, time.time() - 2), 90)
        at = int(time.time())
        c.send([event("acme", at=at)])
        until("the window to be final", lambda: c.window(2, at).get("status") == "final")
        sleep_until(at + 8)
        c.run("patch", "v1", "--set", "scale=10")
        c.send([event("acme", at=at)])
        total = c.sealed(2, at, "acme")["totals"][0]["sum"]
        good = "a sealed sum that one build computes, 2 or 20"
        return good, good if total in ("2", "20") else "a sealed sum of " + total
main(test)
