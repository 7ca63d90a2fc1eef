#!/usr/bin/env python3
"""Runs benchmarks at the same time, and prints each one's cost, waits, pauses and CPU by thread.

Usage: side-by-side.py 'COMMAND|BENCH OPTIONS|JVM OPTIONS' ...   such as './switchyard|--rate 1000|-Xmn64m'
Threads are shown as ms of CPU a second / wake-ups a second, for all nodes together, in the last 8 s.
"""
import collections, glob, os, re, shutil, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor

USUAL = {"--seconds": "10", "--windows": "10s", "--warm-up": "10s", "--ramp": "step"}


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def threads(folder):
    found = {}
    for node in [p for p in glob.glob("/proc/[0-9]*") if f"file={folder}/pauses" in read(p + "/cmdline")]:
        workers = ["/proc/" + pid for task in glob.glob(node + "/task/*") for pid in read(task + "/children").split()]
        for process in [node] + workers:
            for task in glob.glob(process + "/task/*"):
                name = re.sub(r"[-#]?\d+", "", re.sub(r".*@.*", "ratis", read(task + "/comm").strip()))[:8]
                if stat := read(task + "/schedstat").split():
                    found[task] = (name if process == node else "w:" + name, int(stat[0]), int(stat[2]))
    return found


def run(numbered):
    command, options, jvm = numbered[1].split("|")
    folder = tempfile.mkdtemp()
    usual = dict(USUAL, **{"--data": folder, "--port": str(int(os.environ.get("PORT", 12000)) + 100 * numbered[0])})
    options = options.split() + [word for pair in usual.items() if pair[0] not in options for word in pair]
    jvm += f" -Xlog:safepoint:file={folder}/pauses%p:timemillis"
    bench = subprocess.Popen(command.split() + ["bench"] + options, env=dict(os.environ, SWITCHYARD_JAVA_OPTS=jvm),
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    lines, cpu, wakes, from_s, to_s = [], collections.Counter(), collections.Counter(), 0, 0
    looks, ended = collections.deque(maxlen=5), threading.Event()

    def look():
        while not ended.wait(2):
            looks.append((time.time(), threads(folder)))

    threading.Thread(target=look, daemon=True).start()
    for line in bench.stdout:
        if re.match(r"young|one version|two versions|ack  |of it|Every", line):
            lines.append(" ".join(line.split()))
        if line.startswith("Measuring with one"):
            from_s = time.time()
        if line.startswith("Checking the last"):
            ended.set()
            (began_s, before), (to_s, after) = looks[0], looks[-1]
            for task, (name, ns, runs) in after.items():
                _, old_ns, old_runs = before.get(task, (name, 0, 0))
                for key in (name, "all"):
                    cpu[key] += (ns - old_ns) / 1e6 / (to_s - began_s)
                    wakes[key] += (runs - old_runs) / (to_s - began_s)
    log = "".join(map(read, glob.glob(folder + "/pauses*")))
    pauses = sorted(int(ns) / 1e6 for at, ns in re.findall(r"\[(\d+)ms\].*Total: (\d+)", log)
                    if from_s < int(at) / 1000 < to_s and int(ns) > 1e6) or [0]
    lines.append(f"pauses {len(pauses)} sum {sum(pauses):.0f} median {pauses[len(pauses) // 2]:.1f} max {pauses[-1]:.0f}")
    lines.append(", ".join(f"{name} {ms:.0f}/{wakes[name]:.0f}" for name, ms in cpu.most_common(12)))
    lines += [f"FAILED: {line}"] if bench.wait() else []
    shutil.rmtree(folder)
    return "\n".join(lines)


with ThreadPoolExecutor(len(sys.argv)) as pool:
    print("\n\n".join(pool.map(run, enumerate(sys.argv[1:]))))
