"""What a machine spends its time on.

    machine.py watch DATA INTERFACE       prints a line of counters every 10 s, for the node whose process id is in DATA.pid
    machine.py table FROM UNTIL FILE...   ranks the machines between two times of day (HH:MM:SS, UTC), from such files
"""
import collections
import json
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

STATES = ("user", "nice", "system", "idle", "disk", "irq", "softirq", "stolen")


def stat(path):
    """A task's name, its parent, and its seconds in user code and in the kernel."""
    name, rest = re.fullmatch(r"\d+ \((.*)\) (.*)\n", path.read_text()).groups()
    fields = rest.split()
    return name, int(fields[1]), int(fields[11]) / 100, int(fields[12]) / 100


def stats(paths):
    for path in paths:
        try:
            yield int(path.parent.name), *stat(path)
        except OSError:
            pass  # It has just ended.


def counters(data, link):
    pid_file = Path(f"{data}.pid")
    node = int(pid_file.read_text()) if pid_file.exists() else -1
    seconds = collections.Counter()
    for state, ticks in zip(STATES, Path("/proc/stat").read_text().split()[1:]):
        seconds[state] = int(ticks) / 100
    for pid, _, parent, user, kernel in stats(Path("/proc").glob("[0-9]*/stat")):
        if pid == node:
            seconds.update({"node": user, "node in kernel": kernel})
        elif parent == node:
            seconds["workers"] += user + kernel
    threads = collections.Counter()
    for _, name, _, user, kernel in stats(Path(f"/proc/{node}/task").glob("*/stat")):
        threads[re.sub(r"[-#]?\d.*", "", name) if not name.startswith("C") else name] += user + kernel
    traffic = {name: int(Path(f"/sys/class/net/{link}/statistics/{name}").read_text()) for name in ("rx_bytes", "tx_bytes", "tx_packets")}
    sizes = subprocess.run(["du", "-sb", *Path(data).glob("logs/inbox-*"), "/dev/null"], capture_output=True, text=True).stdout
    inboxes = sum(int(line.split()[0]) for line in sizes.splitlines())
    return {"at": time.time(), "seconds": seconds, "threads": threads, **traffic,
            "free": shutil.disk_usage(Path(data).parent).free, "inboxes": inboxes}


def figures(first, last):
    span = last["at"] - first["at"]
    used = collections.Counter({name: value - first["seconds"].get(name, 0) for name, value in last["seconds"].items()})
    whole = sum(used[state] for state in STATES)
    ours = used["node"] + used["node in kernel"] + used["workers"]
    used["other programs, interrupts"] = whole - ours - used["idle"] - used["disk"] - used["stolen"]
    shares = ("node", "workers", "node in kernel", "other programs, interrupts", "disk", "stolen", "idle")
    return {
        **{f"% {name}": 100 * used[name] / whole for name in shares},
        "cores, node and workers": ours / span,
        "MB/s sent": (last["tx_bytes"] - first["tx_bytes"]) / span / 1e6,
        "MB/s received": (last["rx_bytes"] - first["rx_bytes"]) / span / 1e6,
        "packets/s sent": (last["tx_packets"] - first["tx_packets"]) / span,
        "MB/s kept": (first["free"] - last["free"]) / span / 1e6,
        "GB free": last["free"] / 1e9,
        "MB in inboxes": last["inboxes"] / 1e6,
        **{f"% thread {name}": 100 * (value - first["threads"].get(name, 0)) / whole for name, value in last["threads"].items()},
    }


def table(start, end, paths):
    machines = {}
    for path in paths:
        lines = [json.loads(line) for line in open(path) if line.endswith("\n")]
        lines = [line for line in lines if start <= time.strftime("%T", time.gmtime(line["at"])) <= end]
        if len(lines) > 1:
            machines[Path(path).parent.name] = figures(lines[0], lines[-1])
    print(f"{len(machines):3} machines{'':17}   least  median     90%    most      sum")
    for name in dict.fromkeys(name for each in machines.values() for name in each):
        ranked = sorted((each.get(name, 0), machine) for machine, each in machines.items())
        if "thread" not in name or ranked[-1][0] >= 0.7:
            picks = "".join(f"{ranked[round(share * (len(ranked) - 1))][0]:8.1f}" for share in (0, 0.5, 0.9, 1))
            print(f"{name:29}{picks}{sum(value for value, _ in ranked):9.1f}  {ranked[-1][1]}")


if sys.argv[1] == "watch":
    while True:
        time.sleep(10 - time.time() % 10)
        print(json.dumps(counters(*sys.argv[2:])), flush=True)
else:
    table(sys.argv[2], sys.argv[3], sys.argv[4:])
