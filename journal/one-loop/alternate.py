"""Cycles a running cluster through settings, and prints the cores and wake-ups of its threads under each.

The nodes need a build whose pace, round period and count of sender loops are read from FILE five times a second.
A setting is "pace in microseconds, period in ms (negative: a fixed gap), loops besides the first".
Usage: alternate.py FILE, once `switchyard bench --seconds 190` has run for 75 s.
"""
import collections
import glob
import sys
import time

SETTINGS = ["0 -10 8", "0 -10 0", "4000 -10 0", "0 25 0", "4000 25 0", "8000 25 0", "13000 25 0", "8000 50 0"]
CYCLES = 6


def threads():
    found = {}
    for process in glob.glob("/proc/[0-9]*"):
        try:
            if "\0node\0" in open(process + "/cmdline").read():
                for task in glob.glob(process + "/task/*"):
                    cpu_ns, _, runs = map(int, open(task + "/schedstat").read().split())
                    found[task] = (open(task + "/comm").read()[:4], cpu_ns, runs)
        except OSError:
            pass
    return found


cores = collections.Counter()
wakes = collections.Counter()
for _ in range(CYCLES):
    for setting in SETTINGS:
        with open(sys.argv[1], "w") as file:
            file.write(setting)
        time.sleep(1)
        before, began = threads(), time.time()
        time.sleep(2.2)
        after, seconds = threads(), (time.time() - began) * CYCLES
        for task, (name, cpu_ns, runs) in after.items():
            _, earlier_ns, earlier_runs = before.get(task, ("", 0, 0))
            cores[setting, name] += (cpu_ns - earlier_ns) / 1e9 / seconds
            wakes[setting, name] += (runs - earlier_runs) / seconds
for setting in SETTINGS:
    print(setting, *(f"{n} {cores[setting, n]:.3f} ({wakes[setting, n]:.0f})" for n in ("send", "peer", "part", "node")))
