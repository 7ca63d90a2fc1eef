#!/usr/bin/env python3
"""`restate` leaves out a distinct meter that differs, if one tenant's members outgrow a 64th of the node's heap.

--control: they take a hundredth of that.
"""
from operations import *
MEMBERS = 100 if CONTROL else 10_000
def main():
    c = Cluster("c", "--windows", "10s", "--lateness", "6s", "--grace", "1s", "--logs", "1")
    meters = tmp() + "/meters.json"
    json.dump([{"name": "users", "type": "m", "value": "user", "aggregate": "distinct"}], open(meters, "w"))
    c.ok("deploy", "v2", "--meters", meters)
    at = int(time.time() - 3600) // 10 * 10
    events = [event("crowd", at=at, user=f"{i:0900}") for i in range(MEMBERS)]
    for first in range(0, MEMBERS, 1000):
        need(set(c.send(events[first:first + 1000], backfill=True)) <= {"adjusted", "duplicate"}, "the backfills")
    done = c.cli("restate", "--from", iso(at), "--to", iso(at + 10), "--with", "v2")
    say(done.stderr)
    need(done.returncode == 0 or "too many members" in done.stderr, "restate ends, or meets the limit")
    return 0, done.returncode
run(main)
