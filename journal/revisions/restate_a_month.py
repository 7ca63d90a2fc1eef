#!/usr/bin/env python3
"""Times `restate` of a month with 67,000 events of 100 tenants. From a checkout's root."""
import random
from operations import *
EVENTS, MONTH_S = 67_000, 30 * 86400
def main():
    c = Cluster("c", heap="1g"); c.ok("deploy", "v2", "--set", "scale=2"); random.seed(1)
    end = int(time.time()) // 3600 * 3600 - 7200; start = end - MONTH_S
    events = [event(f"t{random.randrange(100)}", at=start + i * MONTH_S // EVENTS) for i in range(EVENTS)]
    for first in range(0, EVENTS, 1000):
        need(set(c.send(events[first:first + 1000], backfill=True)) <= {"adjusted", "duplicate"}, "the backfills")
    span = ["--from", iso(start), "--to", iso(end)]
    c.ok("export", *span, "--wait", "2m")
    for options in (["--with", "v2"], ["--with", "v2"], ["--with", "v1", "--tenant", "t1"], ["--with", "v2", "--tenant", "t1"]):
        began = time.time(); done = c.cli("restate", *span, *options, "--json", timeout=900)
        say(options, f"{time.time() - began:.1f} s", json.loads(done.stdout)["adjustments"] if done.returncode == 0 else "refused", done.stderr[:200])
    return 2 * EVENTS, sum(int(line.split(",")[5]) for line in c.ok("export", *span).stdout.splitlines()[1:])
run(main)
