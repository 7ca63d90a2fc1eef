#!/usr/bin/env python3
"""A period is refused once the restored windows in an incomplete one have expired, even though they were empty.

--control: nothing expires.
"""
from operations import *
def main():
    options = ["--windows", "2s,20s", "--lateness", "4s", "--grace", "1s", "--max-future", "2s"]
    old = Cluster("old", *options); file = tmp() + "/backup"
    at = int(time.time()); old.send([event("t", at=at) for _ in range(100)]); old.sealed(20, at)
    until(lambda: (lambda b: b["unsealed"] == 0 and (secs(b["taken_at"]) - 4) % 20 >= 5)(old.json("backup", file)), 40, "a backup with every event")
    old.ok("down")
    new = Cluster("new", *options, "--await-restore", "--stock-job", offset=20); new.ok("restore", file)
    end = int(time.time() + 3) // 20 * 20 + 40; new.send([event("t")]); new.sealed(20, end - 1)
    def usage():
        code, reply = new.call(f"/v1/tenants/t/usage?from={iso(at // 20 * 20)}&to={iso(end)}&incomplete=true")
        say(code, str(reply)[:330]); return code, count(reply.get("adjusted_totals"))
    before = usage(); need(before[0] == 200, "no total")
    if not CONTROL:
        new.ok("retention", "--window", "2s=1s"); until(lambda: new.window(2, end - 1, "?incomplete=true")[0] == 410, 60, "expiry")
    return before, usage()
run(main)
