#!/usr/bin/env python3
"""All machines lose power, and one comes back with a new address. All three nodes run, with whole disks, and the cluster never starts.
With --all, the nodes are stopped cleanly instead, and each is started with a new address."""
from nodes import *

def main():
    with Cluster("--windows", "2s,10s", "--lateness", "6s", "--grace", "1s") as c:
        c.send([event("t") for _ in range(10)]); time.sleep(3)
        everyone = "--all" in sys.argv
        for n in (1, 2, 3): (c.stop if everyone else c.power_off)(n)
        if not CONTROL:
            for n in (1, 2, 3) if everyone else (3,): c.ports[n] += 30
        for n in (1, 2, 3): c.start(n)  # Each with --join and the others' present addresses.
        began = time.time()
        back = until(lambda: c.verdicts([event("t")]) == ["accepted"], 120, every=1)
        if len(c.running()) < 3: raise Harness("a node has exited")
        if back: return False, f"expected events accepted again; got that after {time.time() - began:.0f} s"
        print(c.cli("status", "--groups").stdout)
        return True, "expected events accepted again once all three nodes run; got no leader in any group after 120 s"
run(main)
