#!/usr/bin/env python3
"""Runs warm benchmarks at the same time, and prints each one's cost, waits, and CPU and wake-ups by thread.

Usage: threads.py 'COMMAND|BENCH OPTIONS|JVM OPTIONS' ...   such as './switchyard|--rate 200000|'
COMMAND gives the nodes, and this checkout the generator. Threads are shown as ms of CPU a second / wake-ups a second, for all
nodes together and without compilers. With trials.patch and -Dtrial.turns, there is also a line for each kind of spell.
With SYSCALLS=1, perf counts the nodes' system calls, which costs them some CPU.
With ONE_CORE=N, each node and its workers get one core, from core N on.
"""
import collections, glob, os, re, shutil, statistics, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor

USUAL = {"--seconds": "20", "--windows": "5s", "--warm-up": "5s", "--warm": "45s", "--ramp": "step", "--job": "stock"}
CALLS = ["raw_syscalls:sys_enter"] + ["syscalls:sys_enter_" + call for call in
                                      "futex epoll_wait read write writev pwrite64 fdatasync".split()]
SPELL_S = 2


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def look(nodes):
    found = {}
    for node in nodes:
        workers = ["/proc/" + pid for task in glob.glob(node + "/task/*") for pid in read(task + "/children").split()]
        for process in [node] + workers:
            for task in glob.glob(process + "/task/*"):
                name = re.sub(r"[-#]?\d+", "", re.sub(r".*@.*", "ratis", read(task + "/comm").strip()))[:8]
                stat = read(task + "/schedstat").split()
                if stat and not re.search("Compil|Sweeper", name):
                    found[task] = (name if process == node else "workers", int(stat[0]), int(stat[2]))
    return time.time(), found


def between(before, after):
    cpu, wakes, seconds = collections.Counter(), collections.Counter(), after[0] - before[0]
    for task, (name, ns, runs) in after[1].items():
        _, old_ns, old_runs = before[1].get(task, (name, 0, 0))
        for key in (name, "all"):
            cpu[key] += (ns - old_ns) / 1e6 / seconds
            wakes[key] += (runs - old_runs) / seconds
    return cpu, wakes


def by_spell(nodes, turns, until_s):
    """Only a spell's second half counts, since a change takes time to wear off."""
    spells = collections.defaultdict(list)
    while time.time() < until_s - SPELL_S:
        spell = int(time.time() / SPELL_S) + 1
        time.sleep((spell + 0.45) * SPELL_S - time.time())
        before = look(nodes)
        time.sleep(max(0, before[0] + 1 - time.time()))
        spells[turns[spell % len(turns)]].append(between(before, look(nodes)))
    names = ["all", "raft-log", "peers", "partitio", "ratis", "senders", "http", "Completa"]
    return [f"{turn}: " + " ".join(f"{name[:5]} {statistics.median(cpu[name] for cpu, _ in spells[turn]):.0f}"
                                   f"/{statistics.median(wakes[name] for _, wakes in spells[turn]):.0f}" for name in names)
            for turn in turns]


def nodes_in(folder):
    return [process for process in glob.glob("/proc/[0-9]*") if f"-Dfolder={folder}" in read(process + "/cmdline")]


def on_one_core(command, folder, core):
    """A node picks its settings by the cores that it has at its start."""
    with open(folder + "/on-one-core", "w") as script:
        script.write(f'#!/bin/sh\n[ "$1" = up ] || exec {command} "$@"\nexec taskset -c {core} {command} "$@"\n')
    os.chmod(script.name, 0o755)
    return script.name


def spread(nodes, first_core):
    for core, node in enumerate(nodes, first_core):
        for pid in [node[6:]] + [pid for task in glob.glob(node + "/task/*") for pid in read(task + "/children").split()]:
            subprocess.run(["taskset", "-apc", str(core), pid], capture_output=True)


def measure(nodes, jvm, seconds):
    lines, before, turns = [], look(nodes), re.search(r"trial.turns=(\S+)", jvm)
    if turns:
        return by_spell(nodes, ["all"] + turns[1].split(","), before[0] + seconds)
    if os.environ.get("SYSCALLS"):
        perf = ["perf", "stat", "-x,", "-e", ",".join(CALLS), "-p", ",".join(node[6:] for node in nodes), "sleep", str(seconds)]
        counts = re.findall(r"^(\d+),,\w+:sys_enter_?(\w*)", subprocess.run(perf, capture_output=True, text=True).stderr, re.M)
        lines.append("calls a second: " + ", ".join(f"{call or 'all'} {int(count) // seconds}" for count, call in counts))
    else:
        time.sleep(seconds)
    cpu, wakes = between(before, look(nodes))
    return lines + [", ".join(f"{name} {ms:.0f}/{wakes[name]:.0f}" for name, ms in cpu.most_common(11))]


def run(numbered):
    command, options, jvm = numbered[1].split("|")
    folder = tempfile.mkdtemp()
    command, core = os.path.abspath(command), int(os.environ.get("ONE_CORE", -999)) + 3 * numbered[0]
    usual = {**USUAL, "--data": folder, "--nodes-of": command if core < 0 else on_one_core(command, folder, core),
             "--port": str(int(os.environ.get("PORT", 13000)) + 100 * numbered[0])}
    options = options.split() + [word for pair in usual.items() if pair[0] not in options for word in pair]
    bench = subprocess.Popen([os.environ.get("GENERATOR", "./switchyard"), "bench"] + options, text=True,
                             env={**os.environ, "SWITCHYARD_JAVA_OPTS": f"{jvm} -Dfolder={folder}"},
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    lines = [numbered[1]]
    for line in bench.stdout:
        if line.startswith("Warming up") and core >= 0:
            spread(nodes_in(folder), core)
        elif line.startswith("Measuring with two"):
            lines += measure(nodes_in(folder), jvm, int(options[options.index("--seconds") + 1]) - 1)
        elif re.match(r"two versions|ack  |read one|The longest|Every", line):
            lines.append(" ".join(line.split()))
    lines += [f"FAILED: {line}"] if bench.wait() else []
    shutil.rmtree(folder)
    return "\n".join(lines)


with ThreadPoolExecutor(len(sys.argv)) as pool:
    print("\n".join(pool.map(run, enumerate(sys.argv[1:]))))
