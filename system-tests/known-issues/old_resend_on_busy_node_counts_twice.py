#!/usr/bin/env python3
"""A node that is too busy to search its disk for every event finds an old identity only by its first time, so a resend with a new time counts again.

Settings leave the nodes no memory for identities beyond lateness, and no time to search. --control resends with the first time."""
from nodes import *

def main():
    c = Cluster("--windows", "2s", "--lateness", "8s", "--max-future", "1s", "--grace", "1s", "--logs", "1", heap="512m")
    c.env["SWITCHYARD_JAVA_OPTS"] += " -Dswitchyard.longMemoryBytes=0 -Dswitchyard.sweptVolumes=0"
    with c:
        c.send([event("warm")])
        time.sleep((2 - time.time()) % 10)  # Identities leave in spans of 10 s, and theirs must end well after they came.
        first = event("acme"); at = time.time()
        c.send([first] + [event(f"t{i}") for i in range(20_000)])  # More than the smallest volume of identities holds.
        until(lambda: seconds(c.status().get("remembered_since", iso(0))) > at + 1, 120, "it leaves memory")
        if c.status().get("certain_since"): raise Harness("it has left the disk too")
        verdict = until(lambda: [v for v in c.verdicts([first if CONTROL else event("acme", id=first["id"])]) if v != "unknown"], 40, "a verdict")[0]
        return verdict != "duplicate", f"expected duplicate; got {verdict}"

run(main)
