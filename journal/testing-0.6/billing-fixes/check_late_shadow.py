#!/usr/bin/env python3
"""Only late traffic, a sharded ledger, and a node killed in shadow. A bad candidate must stop at 0%, a good one must complete,
both old versions must retire, and the invoice must be exact."""
from books import *
import threading
def main():
    c = Cluster("c", "--windows", "2s,10s", "--lateness", "16s", "--grace", "1s", "--logs", "4", "--partitions", "8", "--ledger-shards", "2")
    c.ok("deploy", "v2", "--set", "scale=2"); c.ok("deploy", "v3")
    start, stop, n = int(time.time()) // 10 * 10 - 10, threading.Event(), [0]
    def load():
        while not stop.wait(.3):
            got = c.send([event(f"t{i}", at=time.time() - 7) for i in range(20)], backfill=True)
            n[0] += got[0] in ("accepted", "duplicate", "adjusted")
    thread = threading.Thread(target=load, daemon=True); thread.start()
    c.ok("ramp", "start", "v2", "--steps", "50,100", "--over", "4s")
    bad = shown(c, "ramp", "status", "--watch", "--timeout", "80s").returncode, ramp(c)["phase"]
    c.ok("ramp", "start", "v3", "--steps", "50,100", "--over", "4s")
    until(lambda: "v3's shadow has had only late" in actions(c), 60, "the late shadow")
    time.sleep(10); c.signal(1, signal.SIGKILL); time.sleep(2); c.ok("up")
    good = shown(c, "ramp", "status", "--watch", "--timeout", "90s").returncode
    stop.set(); thread.join()
    got = invoice(c, "t0", start, int(time.time()) // 10 * 10 + 10, 10)
    retired = [shown(c, "retire", v).returncode for v in ("v2", "v1")]
    trail(c)
    return ((1, "stopped"), 0, {"m": n[0]}, [0, 0]), (bad, good, got, retired)
run(main)
