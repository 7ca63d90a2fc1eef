"""Sets nice values by thread name, in a node and its workers (W:). For example: renice.py PID C2=10 C1=4 W:C2=10 reads=8"""
import os
import re
import sys
import time

root = sys.argv[1]
rules = [rule.split("=") for rule in sys.argv[2:]]
seen = {}
while os.path.exists("/proc/" + root):
    time.sleep(0.2)
    processes = [root]
    for pid in processes:
        try:
            for tid in os.listdir(f"/proc/{pid}/task"):
                name, looks = seen.get(tid, ("", 0))
                if looks < 3:  # A new thread names itself a moment after it starts.
                    name = ("" if pid == root else "W:") + open(f"/proc/{pid}/task/{tid}/comm").read().strip()
                    seen[tid] = (name, looks + 1)
                    for nice in [nice for pattern, nice in rules if re.match(pattern, name)][:1]:
                        os.setpriority(os.PRIO_PROCESS, int(tid), int(nice))
                if name.startswith("workers"):
                    processes += open(f"/proc/{pid}/task/{tid}/children").read().split()
        except OSError:
            pass
