#!/usr/bin/env python3
"""v1 is stuck and the ledger is full, so v2's repair from v3 cannot end. The patch that would free v1 is refused until it does.

A property fills the ledger, as in FullLedgerTest. --control: the ledger has its usual memory.
"""
from ramps import *
def test():
    heap = "512m" if CONTROL else "512m -Dswitchyard.ledgerMemoryBytes=1"
    with Cluster("--windows", "2s", "--lateness", "170s", "--grace", "1s", "--logs", "1", heap=heap) as c:
        c.background(lambda: [event("other", value=0)]); began = time.time()
        c.run("patch", "v1", "--jar", c.jar('if (e.meter().equals("poison")) throw new IllegalStateException("poison"); m.addAsSent();'))
        c.run("deploy", "v2"); c.run("deploy", "v3")
        def guarded():
            c.run("ramp", "start", "v2", "--over", "20m", "--steps", "50,100", "--first", "acme", "--allow-unseen")
            at = until("a window of v2", lambda: (lambda t: "v2" in c.owners(2, t) and t)(int(time.time() - 1)), 90)
            c.run("rollback"); time.sleep(2); return at
        first = guarded(); c.run("ramp", "set", "v3", "100"); second = guarded()
        c.run("patch", "v2", "--set", "scale=10")
        for n, at in enumerate((first, second)):
            c.send([event("acme", at=at)]); until("the repair", lambda: c.trail().count("earlier ramp now have") > n, 40)
        time.sleep(3); c.send([event("acme", "poison", at=began)])
        until("a full ledger", lambda: CONTROL or c.status().get("ledger_full")); time.sleep(14)
        c.run("patch", "v3", "--set", "scale=1")
        end = time.time() + 25
        while (code := c.run("patch", "v1", "--like", "v3", must=False).returncode) and time.time() < end: time.sleep(6)
        print(c.cli("status").stdout)
        return 0, code
main(test)
