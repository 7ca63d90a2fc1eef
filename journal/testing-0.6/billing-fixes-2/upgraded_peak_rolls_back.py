#!/usr/bin/env python3
"""0.5.0 ($OLD5) ramps v2 under --tolerance 10. A guarded window has a peak of 100 in time, and a backfilled one of 10,000, on which both
versions agree. After the upgrade comes a backfill that v1 reads as 100 and v2 as 50. Both versions' peak stays 10,000, so the ramp must go on.
The control sends the 10,000 in time. With --fresh the cluster is founded by this build."""
from books import *
def main():
    job = jar('m.add(P, half && e.data().containsKey("cached") ? e.value().divide(BigDecimal.valueOf(2)) : e.value());',
              'static final Meter P = Meter.max("peak"); boolean half; public void configure(Map<String,String> s) { half = s.containsKey("half"); }')
    fresh = "--fresh" in sys.argv
    c = Cluster("c", *FAST, "--jar", job, root="." if fresh else os.environ["OLD5"])
    c.ok("deploy", "v2", "--jar", job, "--set", "half=1"); ramped(c, ["a"], "--tolerance", "10")
    start = next_window(c, 10)
    sent(c, [event("a", at=start + 1, value=10000 if CONTROL else 100)]); c.sealed(10, start)
    sent(c, [event("a", at=start + 1, value=10000)], "adjusted", backfill=True)
    if not fresh:
        c.root = "."
        for node in range(3): c.signal(node, signal.SIGKILL); time.sleep(1); c.ok("up")
        until(lambda: c.cli("upgrade", "finalize").returncode == 0, 40, "finalize"); time.sleep(4)
    need(ramp(c)["percent"] == 50, "the ramp has survived the upgrade")
    sent(c, [event("a", at=start + 1, value=100, cached=True)], "adjusted", backfill=True)
    time.sleep(6); trail(c); shown(c, "diff")
    return False, "rolled" in ramp(c)["phase"]
run(main)
