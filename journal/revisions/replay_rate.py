#!/usr/bin/env python3
"""Times `restate` of 30 million accepted events, alone and beside live traffic. Run it as restate_a_month.py."""
import threading
from operations import *
def main():
    c = Cluster("c", "--windows", "10s", "--lateness", "2s", "--grace", "1s", heap="2g"); c.ok("deploy", "v2", "--set", "scale=2")
    start = int(time.time()) // 10 * 10 - 10
    c.ok("load", "--rate", "1000000", "--for", "30s", "--tenants", "1000", "--late", "0")
    end = int(time.time()) // 10 * 10 + 10; c.sealed(10, end - 1)
    span = ["--from", iso(start), "--to", iso(end)]
    def total(column): return sum(float(json.loads(row)[column]) for row in c.ok("export", *span, "--format", "jsonl").stdout.splitlines())
    events, before = total("count"), total("sum")
    def restate(version):
        began = time.time(); c.ok("restate", *span, "--with", version); took = time.time() - began
        say(version, f"{events:.0f} events in {took:.1f} s, {events / took / 1e6:.1f}M a second")
    def live(): say(*[line for line in c.ok("load", "--rate", "100000", "--for", "12s").stdout.splitlines() if "ack" in line.lower()])
    for version in ("v2", "v1", "v2", "v1"): restate(version)
    live()
    beside = threading.Thread(target=live); beside.start(); time.sleep(2)
    for version in ("v1", "v2"): restate(version)
    beside.join()
    return round(2 * before), round(total("sum"))
run(main)
