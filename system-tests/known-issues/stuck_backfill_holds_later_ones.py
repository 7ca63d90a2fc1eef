#!/usr/bin/env python3
"""The job fails on one tenant's backfilled event. Another tenant's later backfill in the same log is not billed until a patch.

--control: the job does not fail on it.
"""
from operations import *
def main():
    picky = jar('if (e.tenant().equals("poison")) throw new IllegalStateException("no such plan"); m.addAsSent();')
    c = Cluster("c", *FAST, "--logs", "1", "--jar", picky)
    at = time.time() - 3600
    def billed(tenant): return len(c.call("/v1/adjustments?tenant=" + tenant)[1]["adjustments"])
    need(c.send([event("first", at=at)], backfill=True) == ["adjusted"], "a backfill")
    until(lambda: billed("first"), 60, "the first backfill is billed")
    need(c.send([event("harmless" if CONTROL else "poison", at=at)], backfill=True) == ["adjusted"], "the second backfill")
    until(lambda: billed("harmless") or c.status()["stuck"], 60, "the job has met it")
    need(c.send([event("acme", at=at)], backfill=True) == ["adjusted"], "the later backfill")
    c.call("/v1/adjustments?tenant=acme&wait=15s")
    return 2, billed("acme")
run(main)
