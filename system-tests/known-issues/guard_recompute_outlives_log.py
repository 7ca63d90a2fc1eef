#!/usr/bin/env python3
"""`rollback --recompute` takes the guard's rows, so a short log does not refuse it. Under --expect-diff its backfills need that log.

--control: the log is kept for an hour.
"""
from operations import *
SIZE = 36
def main():
    thousandfold = jar('m.add(e.meter(), e.value().movePointRight(e.meter().equals("m") ? 3 : 0));')
    c = Cluster("c", "--windows", f"2s,{SIZE}s", "--lateness", "4s", "--grace", "1s", "--logs", "1", "--retain-log", "1h" if CONTROL else "1s")
    c.ok("deploy", "v2", "--jar", thousandfold)
    c.ok("ramp", "start", "v2", "--steps", "99,100", "--over", "1h", "--by", "buckets", "--first", "acme", "--expect-diff", "m")
    until(lambda: c.send([event("other", "fine")]) and any(v["name"] == "v2" and v["percent"] > 0 for v in c.status()["versions"]), 90, "the first step")
    at = (c.log_time() + 2) // SIZE * SIZE + SIZE
    until(lambda: c.log_time() >= at + 7, 90, "lateness passes")
    need(c.send([event("acme", at=at)], backfill=True) == ["adjusted"], "a backfill")
    def is_trimmed(): return "kept only from" in str(c.call(f"/v1/restate?from={iso(at)}&to={iso(at + 2)}&with=v1&dry_run=true", "")[1])
    until(lambda: CONTROL or is_trimmed(), SIZE, "the log is trimmed", 1)
    done = c.cli("rollback", "--recompute")
    if done.returncode == 1: return "refused", "refused"
    need(done.returncode == 0 and not c.window(SIZE, at)[1].get("sealed"), "the recompute comes before the seal")
    c.sealed(SIZE, at)
    export = c.cli("export", "--from", iso(at), "--to", iso(at + SIZE), "--tenant", "acme", "--format", "jsonl", "--wait", "10s")
    return ["1"], [json.loads(row)["sum"] for row in export.stdout.splitlines()] or export.stderr
run(main)
