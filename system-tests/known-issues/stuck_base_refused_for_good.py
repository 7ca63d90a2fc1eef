#!/usr/bin/env python3
"""A stuck base's `patch --recompute` is refused for another base's repair, which has long ended. --control: the base is not stuck."""
from ramps import *
def test():
    with Cluster("--windows", "2s,10s", "--lateness", "150s", "--grace", "1s", "--logs", "1", heap="512m") as c:
        c.background(lambda: [event("other", value=0)])
        c.run("patch", "v1", "--jar", c.jar('if (e.meter().equals("poison")) throw new IllegalStateException("poison"); m.addAsSent();'))
        c.run("deploy", "v2"); c.run("deploy", "v3")
        def guarded():
            c.run("ramp", "start", "v2", "--over", "20m", "--steps", "50,100", "--first", "acme")
            at = until("a window of v2", lambda: (lambda t: "v2" in c.owners(2, t) and t)(int(time.time() - 1)), 90)
            c.run("rollback"); time.sleep(3); return at
        first = guarded(); c.run("ramp", "set", "v3", "100"); second = guarded()
        c.run("patch", "v2", "--set", "scale=10")
        def repair(at, n):
            c.send([event("acme", at=at)]); until("the repair", lambda: c.trail().count("earlier ramp now have") >= n, 40)
        repair(first, 1)
        if not CONTROL: c.send([event("acme", meter="poison", at=first)])
        time.sleep(3); repair(second, 2); time.sleep(12)
        print(c.cli("status").stdout)
        done = c.run("patch", "v1", "--like", "v3", "--recompute", must=False); print(c.trail())
        return 0, done.returncode
main(test)
