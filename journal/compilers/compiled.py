#!/usr/bin/env python3
"""Says what the optimizing compiler spent its time on: compiled.py LOG...

The logs come from -XX:+UnlockDiagnosticVMOptions -XX:+LogCompilation. Times are by the wall clock.
"""
import collections
import re
import sys


def attributes(line):
    return dict(re.findall(r"(\w+)='([^']*)'", line))


tasks = []
for name in sys.argv[1:]:
    task = None
    for line in open(name, errors="replace"):
        if line.startswith("<task "):
            task = attributes(line)
        elif line.startswith("<task_done") and task and task.get("level", "4") == "4":
            tasks.append(task | {"took": float(attributes(line)["stamp"]) - float(task["stamp"])})

seen = set()
for task in sorted(tasks, key=lambda task: float(task["stamp"])):
    task["again"] = task["method"] in seen
    seen.add(task["method"])

for title, key in {
    "age, s": lambda task: int(float(task["stamp"])) // 10 * 10,
    "compiled before": lambda task: task["again"],
    "calls so far, at least": lambda task: 10 ** (len(task.get("iicount", "0")) - 1),
    "package": lambda task: task["method"].split()[0].rsplit(".", 1)[0],
    "method": lambda task: task["method"].split(" (")[0],
}.items():
    seconds, count = collections.Counter(), collections.Counter()
    for task in tasks:
        seconds[key(task)] += task["took"]
        count[key(task)] += 1
    print(title)
    for each, took in seconds.most_common(15):
        print(f"{took:8.2f} s {count[each]:6} {each}")
