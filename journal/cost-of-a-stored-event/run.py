#!/usr/bin/env python3
"""Loads a local cluster whose nodes believe that they have two cores, and prints its ns of CPU an event, without compilers.

Usage: run.py NAME COMMAND NODES RATE 'LOAD OPTIONS' ['JVM OPTIONS' ['UP OPTIONS']]
With PROFILER=libasyncProfiler.so it leaves each node's stacks in NAME.N.txt, for stages.py. THREADS=1 lists threads.
WARM and SPAN are seconds. Ack times are those of the last two whole spans of 10 s.
"""
import collections, glob, os, re, shutil, subprocess, sys, tempfile, time

name, command, nodes, rate, options, jvm, up = (sys.argv[1:] + ["", ""])[:7]
warm_s, span_s, profiler = int(os.environ.get("WARM", 45)), int(os.environ.get("SPAN", 20)), os.environ.get("PROFILER")
folder = os.path.abspath(tempfile.mkdtemp(dir=os.environ.get("DATA", ".")))


def read(path):
    try:
        return open(path).read()
    except OSError:
        return ""


def look(processes):
    found = {}
    for node in processes:
        workers = ["/proc/" + pid for task in glob.glob(node + "/task/*") for pid in read(task + "/children").split()]
        for process in [node] + workers:
            for task in glob.glob(process + "/task/*"):
                thread = re.sub(r"[-#]?\d+", "", re.sub(r".*@.*", "ratis", read(task + "/comm").strip()))[:10]
                stat = read(task + "/schedstat").split()
                if stat:
                    compiles = re.search("Compil|Sweeper", thread)
                    found[task] = ("compilers" if compiles else thread if process == node else "workers", int(stat[0]))
    return found


def written(processes):
    return sum(int(re.search(r"\nwrite_bytes: (\d+)", read(node + "/io"))[1]) for node in processes)


def between(processes):
    """What the nodes have sent on connections whose two ends are theirs."""
    pids, ends = {node[6:] for node in processes}, {}
    listing = subprocess.run(["ss", "-tinpH"], text=True, capture_output=True).stdout
    for own, other, pid, facts in re.findall(r"\S*:(\d+) +\S*:(\d+) +users.*?pid=(\d+).*\n(.*)", listing):
        if pid in pids:
            ends[own, other] = int((re.findall(r"bytes_acked:(\d+)", facts) or [0])[0])
    return sum(count for (own, other), count in ends.items() if (other, own) in ends)


def profile(processes, order):
    for attach in [subprocess.Popen(["jcmd", node[6:], "JVMTI.agent_load", profiler, '"%s"' % order.replace("#", str(number))],
                                    stdout=subprocess.DEVNULL) for number, node in enumerate(processes if profiler else [])]:
        attach.wait()


try:
    subprocess.run([command, "up", "--dir", folder, "--nodes", nodes, "--port", os.environ.get("PORT", "13000")]
                   + (up or "--windows 10s,1m --lateness 15s --max-future 10s --retain-log 0 --remember 30s").split(),
                   env={**os.environ, "SWITCHYARD_JAVA_OPTS": f"-XX:ActiveProcessorCount=2 -Xms1500m -Xmx1500m {jvm} -Dfolder={folder}"},
                   stdout=subprocess.DEVNULL, check=True)
    processes = [process for process in glob.glob("/proc/[0-9]*") if f"-Dfolder={folder}" in read(process + "/cmdline")]
    load = subprocess.Popen([os.environ.get("GENERATOR", command), "load", "--dir", folder, "--rate", rate, "--steps", str(int(rate) // 4),
                             "--step-time", "10s", "--for", f"{warm_s + span_s - 7}s", "--every", "10s"]
                            + ([] if "--load" in options else ["--load", "meterline"]) + options.split(),
                            text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    time.sleep(warm_s - 2)
    profile(processes, "start,event=cpu,interval=2ms,threads")
    began, before, disk, sent = time.time(), look(processes), written(processes), between(processes)
    time.sleep(span_s)
    after, events, disk = look(processes), (time.time() - began) * int(rate), written(processes) - disk
    sent = between(processes) - sent
    profile(processes, f"stop,threads,collapsed,file={os.path.abspath(name)}.#.txt")
    ns = collections.Counter()
    for task, (thread, used) in after.items():
        ns[thread] += (used - before.get(task, (thread, 0))[1]) / events
    report = load.communicate()[0]
    open(name + ".log", "w").write(report)
    total = sum(ns.values()) - ns["compilers"]
    open(name + ".ns", "w").write(str(events))
    spans = re.findall(r"([\d,]+) events/s, ack p99 ([\d.]+) ms, median ([\d.]+)", report)[-3:-1]
    print(f"{name}: {total:.0f} ns, {disk / events:.0f} B to disk, {sent / events:.0f} B between nodes; rate/p99/p50",
          " ".join("/".join(span) for span in spans), "FAILED" if load.returncode else "exact")
    if os.environ.get("THREADS"):
        print(", ".join(f"{thread} {used:.0f}" for thread, used in ns.most_common(12)))
finally:
    subprocess.run([command, "down", "--dir", folder], stdout=subprocess.DEVNULL)
    shutil.rmtree(folder)
