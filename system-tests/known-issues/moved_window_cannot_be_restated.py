#!/usr/bin/env python3
"""After a planned move of a cluster that has an adjustment, `restate` refuses the large window of the move, and its small ones as
a cut. The invoice keeps the bad build's number. --control: the old cluster has no adjustment."""
from ramps import *

SIZE = 40
OPTIONS = ("--windows", f"2s,{SIZE}s", "--lateness", "2s", "--grace", "1s", "--max-future", "2s")

def test():
    with Cluster(*OPTIONS, heap="384m") as old:
        start = (int(time.time()) + 4) // SIZE * SIZE + SIZE
        sleep_until(start + 2); old.sealed(2, start - 2)
        if not CONTROL: old.send([event("acme", at=start - 2)], "adjusted"); time.sleep(2)
        backup = old.tmp + "/b"; old.run("backup", backup); old.run("down")
        with Cluster(*OPTIONS, "--await-restore", "--stock-job", "--set", "scale=1000", heap="384m", port=old.port + 20) as new:
            new.run("restore", backup, "--nothing-lost"); time.sleep(4)
            at = int(time.time()) // 2 * 2; new.send([event("acme", at=at)]); new.sealed(2, at)
            if at >= start + SIZE: raise Harness("the large window closed first")
            new.run("patch", "v1", "--set", "scale=1"); new.sealed(2, start + SIZE + 2)
            def billed(): return [json.loads(line)["sum"] for line in new.run("export", "--from", iso(start), "--to", iso(start + SIZE), "--format", "jsonl").stdout.splitlines()]
            if billed() != ["1000"]: raise Harness("no bad invoice")
            for since in start, at:
                if new.run("restate", "--from", iso(since), "--to", iso(start + SIZE), "--with", "v1", must=False).returncode == 0: break
            return ["1"], billed()

main(test)
