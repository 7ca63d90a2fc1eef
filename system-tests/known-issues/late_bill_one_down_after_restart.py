#!/usr/bin/env python3
"""With one node down, `late bill` exits 3 for as long as it stays down, once another node has been restarted on its own sound disk.

--control: no other node is restarted.
"""
from operations import *
def main():
    c = Cluster("c", *FAST); time.sleep(12)
    at = c.log_time() - 100
    need(set(c.send([event(f"t{i}", at=at) for i in range(30)])) == {"refused"}, "events are late")
    time.sleep(3); c.signal(2, signal.SIGKILL)
    if not CONTROL:
        c.signal(1, signal.SIGTERM); time.sleep(4); c.ok("up", "--only", "node-2")
        until(lambda: c.call("/readyz", node=1)[0] == 200, 60, "node-2 is back")
    time.sleep(8); codes = []
    for _ in range(2):
        done = c.cli("late", "bill"); codes.append(done.returncode)
        say("exit", done.returncode, (done.stdout + done.stderr).strip())
    return [0, 0], codes
run(main)
