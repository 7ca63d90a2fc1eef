#!/usr/bin/env python3
"""Under --tolerance 10, an open guarded window has a backfilled peak of 10,000, on which both versions agree. The cluster is lost, and restored from
its archive. Then comes a backfill that v1 reads as 100 and v2 as 50. Both peaks stay 10,000, so the ramp must go on. The control sends the 10,000 in time."""
from books import *
def main():
    job = jar('m.add(P, half && e.data().containsKey("cached") ? e.value().divide(BigDecimal.valueOf(2)) : e.value());',
              'static final Meter P = Meter.max("peak"); boolean half; public void configure(Map<String,String> s) { half = s.containsKey("half"); }')
    sizes = ["--windows", "2s,30s", "--lateness", "4s", "--grace", "1s"]
    for name in "ab": os.makedirs(f"{tmp()}/archive-{name}")
    c = Cluster("c", *sizes, "--jar", job, "--archive", tmp() + "/archive-a")
    c.ok("deploy", "v2", "--jar", job, "--set", "half=1"); ramped(c, ["a"], "--tolerance", "10")
    start = next_window(c, 30)
    sent(c, [event("a", at=start + 1, value=10000 if CONTROL else 100)]); c.sealed(2, start)
    sent(c, [event("a", at=start + 1, value=10000)], "adjusted", backfill=True); wait_for(c, start + 24); c.ok("down")
    c = Cluster("d", *sizes, "--await-restore", "--stock-job", "--archive", tmp() + "/archive-b", offset=50)
    need(shown(c, "restore", tmp() + "/archive-a").returncode == 0, "the restore"); c.sealed(30, start)
    need(ramp(c)["percent"] == 50, "the ramp has survived the restore")
    sent(c, [event("a", at=start + 1, value=100, cached=True)], "adjusted", backfill=True)
    time.sleep(8); trail(c)
    return False, "rolled" in ramp(c)["phase"]
run(main)
