#!/usr/bin/env python3
"""A `restate` whose span ends inside a large window restates its small ones. An invoice for all of that window lacks the correction.

--control: the span is the whole large window.
"""
from operations import *
def main():
    c = Cluster("c", *FAST, "--logs", "1", "--set", "scale=1000")
    c.ok("deploy", "v2")
    at = int(time.time() - 3600) // 10 * 10
    need(c.send([event("acme", at=at)], backfill=True) == ["adjusted"], "a backfill")
    done = c.cli("restate", "--from", iso(at), "--to", iso(at + (10 if CONTROL else 4)), "--with", "v2")
    if done.returncode == 1: return "refused", "refused"
    need(done.returncode == 0, done.stderr)
    return "1", json.loads(c.ok("export", "--from", iso(at), "--to", iso(at + 10), "--format", "jsonl").stdout)["sum"]
run(main)
