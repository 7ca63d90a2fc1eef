#!/usr/bin/env python3
"""Each log that a node leads keeps megabytes of buffers for good, outside the heap's shares. With 200 logs, the loss of one node
runs the others out of memory, under one sender that waits for each reply. --control has 3 logs."""
import base64
from operations import *

def main():
    c = Cluster("c", "--logs", "3" if CONTROL else "200", "--retain-log", "0", heap="512m")
    line = '{"id":"%d","source":"s","subject":"t%d","type":"call","time":"%s","data":{"value":1,"note":"%s"}}'
    notes = [base64.b64encode(os.urandom(750)).decode() for _ in range(4000)]
    def ended(): return [p["name"] for p in c.info()["processes"] if "OutOfMemoryError" in open(p["log"]).read()]
    def send(tenants):
        for tenant in tenants:  # One request of 4 MB at a time, as from a file that is sorted by tenant.
            body = "\n".join(line % (i, tenant, iso(time.time()), note) for i, note in enumerate(notes))
            until(lambda: ended() or c.call("/v1/events", body, headers={"Content-Type": "application/x-ndjson"})[0] == 200, 60, "acceptance")
            if ended(): return say("out of memory at request", tenant)
    send(range(150)); need(not ended(), "three nodes carry it")
    c.signal(2, signal.SIGKILL); say("node-3 is killed")
    send(range(150, 400))
    return "out of memory: []", f"out of memory: {ended()}"
run(main)
