#!/usr/bin/env python3
"""A step without `?revision=`, which a proxy holds up, lands after a confirmed rollback. --control gives the revision."""
from ramps import *

def test():
    with Cluster("--windows", "2s", heap="384m") as c:
        c.run("deploy", "v2", "--set", "scale=1000")
        c.run("ramp", "set", "v2", "1", "--by", "buckets")
        # The request is made now, and reaches the node only after the rollback.
        path = "/v1/commands" + (f"?revision={c.status()['revision']}" if CONTROL else "")
        step = {"command": "ramp_set", "version": "v2", "percent": 100, "by": "buckets"}
        c.run("rollback")
        status, reply = c.call(path, step)
        if status not in (200, 409): raise Harness(f"{status} {reply}")
        return "rolled_back", c.status()["ramp"]["phase"]

main(test)
