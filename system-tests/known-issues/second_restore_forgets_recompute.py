#!/usr/bin/env python3
"""A cluster is lost and restored within one large window, which `patch --recompute` then puts right. After a second restore
the invoice reads its small windows, and so has the bad build's number. --control: there is no second restore."""
from ramps import *

SIZE = 80
OPTIONS = ("--windows", f"2s,{SIZE}s", "--lateness", "2s", "--grace", "1s", "--max-future", "2s")

def test():
    with Cluster(*OPTIONS, heap="384m") as old:
        start = (int(time.time()) + 10) // SIZE * SIZE + SIZE
        sleep_until(start + 2); old.sealed(2, start)
        backup = old.tmp + "/b"; old.run("backup", backup); old.run("down")
        with Cluster(*OPTIONS, "--await-restore", "--stock-job", heap="384m", port=old.port + 20) as new:
            new.run("restore", backup); new.run("patch", "v1", "--set", "scale=1000"); time.sleep(4)
            at = time.time(); new.send([event("acme", at=at)]); new.sealed(2, at)
            new.run("patch", "v1", "--set", "scale=1", "--recompute")
            if time.time() > start + SIZE: raise Harness("the large window closed first")
            def billed(*shape):
                done = new.run("export", "--from", iso(start), "--to", iso(start + SIZE), "--allow-incomplete", "--format", "jsonl", "--wait", "2m", *shape)
                return [json.loads(line)["sum"] for line in done.stdout.splitlines()]
            if billed("--window", f"{SIZE}s") != ["1"]: raise Harness("the recompute did not put the large window right")
            if billed() != ["1"]: raise Harness("the invoice lacks the recompute before the second restore")
            if CONTROL: return ["1"], billed()
            new.run("backup", backup + "2"); new.run("down")
            with Cluster(*OPTIONS, "--await-restore", "--stock-job", heap="384m", port=old.port + 40) as new:
                new.run("restore", backup + "2")
                return ["1"], billed()

main(test)
