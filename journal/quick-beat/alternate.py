"""Usage: alternate.py TEXT_IN_THE_NODES_COMMAND TRIALS ROUNDS. Prints the median CPU and wake-ups of the path's threads in each trial."""

import glob
import os
import re
import statistics
import sys
import time
from pathlib import Path

SPELL_S = 0.7
text, trials, rounds = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
threads = []
for process in glob.glob("/proc/[0-9]*"):
    try:
        command = Path(process, "cmdline").read_text()
        if text in command and "\0node\0" in command:
            for task in Path(process, "task").iterdir():
                if re.match("senders|peers|partitions|raft-log-part|node-|Completable", (task / "comm").read_text()):
                    threads.append(os.open(task / "schedstat", os.O_RDONLY))
    except OSError:
        pass


def read():
    rows = []
    for thread in threads:
        try:
            rows.append(os.pread(thread, 99, 0).split())
        except OSError:
            pass
    return time.monotonic(), sum(int(row[0]) for row in rows) / 1e6, sum(int(row[2]) for row in rows)


spells = [[] for _ in range(trials)]
for _ in range(trials * rounds):
    trial = int(time.time() / SPELL_S) % trials
    before = read()
    time.sleep(SPELL_S - time.time() % SPELL_S)
    seconds, cpu, wakes = (now - then for now, then in zip(read(), before))
    spells[trial].append((cpu / seconds, wakes / seconds))
for trial, found in enumerate(spells):
    quartiles = [round(q, 3) for q in statistics.quantiles(one[0] / plain[0] for one, plain in zip(found, spells[0]))]
    print(trial, "CPU ms/s", round(statistics.median(cpu for cpu, _ in found)), "of trial 0", quartiles, "wake-ups/s", round(statistics.median(wakes for _, wakes in found)))
