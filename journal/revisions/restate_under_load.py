#!/usr/bin/env python3
"""Times `restate` of 20 s of Meterline's traffic, while as much goes on. Run it as restate_a_month.py."""
from concurrent.futures import ThreadPoolExecutor
from operations import *
RATE = int(os.environ.get("RATE", 1_000_000))
def main():
    c = Cluster("c", "--windows", "10s", "--lateness", "3s", "--grace", "1s", heap="6g"); c.ok("deploy", "v2", "--set", "scale=1")
    load = lambda seconds: c.cli("load", "--load", "meterline", "--rate", str(RATE), "--for", f"{seconds}s", "--every", "2s", "--late", "0", "--burst", "1")
    start = int(time.time()) // 10 * 10; sent = load(20); end = int(time.time() - 3) // 10 * 10
    print((sent.stdout + sent.stderr)[-300:]); c.sealed(10, end - 1)
    live = ThreadPoolExecutor().submit(load, 14); time.sleep(5)
    began = time.time(); done = c.json("restate", "--from", iso(start), "--to", iso(end), "--with", "v2"); took = time.time() - began
    print(live.result().stderr[:1200], f"restated in {took:.1f} s: {20 * RATE / took / 1e6:.2f}M events/s")
    return 0, done["adjustments"]
run(main)
