#!/usr/bin/env python3
"""In a planned move, an event that is resent with a new time before the restore has brought its identity counts twice.

With --control the restore comes first.
"""
from ramps import *

OPTIONS = ["--windows", "2s", "--lateness", "4s", "--grace", "1s", "--max-future", "2s", "--logs", "1"]


def test():
    with Cluster(*OPTIONS) as old:
        start, sent, file = int(time.time()) // 2 * 2, event("acme", value=5), old.tmp + "/last.backup"
        old.send([sent])
        old.run("backup", file, "--close")
        old.run("down")
        with Cluster(*OPTIONS, "--await-restore", "--stock-job", port=old.port + 20) as new:
            if CONTROL:
                new.run("restore", file, "--nothing-lost")
            now = time.time()
            say("the resend:", new.call("/v1/events", [dict(sent, time=iso(now))]))
            if not CONTROL:
                new.run("restore", file, "--nothing-lost")
            new.sealed(2, now)
            code, usage = new.usage("acme", start, now // 2 * 2 + 2)
            if code != 200 or not usage["sealed"]:
                raise Harness(f"no invoice: {usage}")
            return ["5"], [row["sum"] for row in usage["adjusted_totals"]]


main(test)
