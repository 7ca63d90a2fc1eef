#!/usr/bin/env python3
"""usage: restart.py HOME WORK RATE FIRST_CORE PORT VARIANT[,VARIANT]

Three nodes on one core each, under Meterline's load. One is killed and restarted. HOME is an assembled build, which is copied.
"""
import datetime, glob, json, os, re, shutil, signal, subprocess, sys, time

source, work, rate, core, port, variants = *sys.argv[1:4], int(sys.argv[4]), int(sys.argv[5]), sys.argv[6].split(",")
shutil.copytree(source, work + "/home"); os.chdir(work)
switchyard = work + "/home/bin/switchyard"
options = "-Xmx2g"

def drop(name, pattern):
    path = f"home/lib/{name}-jvm.options"
    kept = [line for line in open(path) if not re.search(pattern, line)]
    open(path, "w").writelines(kept)

if "no-list" in variants: drop("small-node", "MaxNodeLimit")
if "no-nice" in variants: drop("node", "Priority")
if "inline" in variants: options += " -XX:MaxInlineLevel=6 -XX:InlineSmallCode=1000"
if "no-rehearsal" in variants: options += " -Dx.cold=true"  # A switch of the trial's build.

names = "abc"
members = [f"{name}=127.0.0.1:{port + 10 * i}" for i, name in enumerate(names)]
token = json.loads(subprocess.check_output([switchyard, "init", *members, "--windows", "10s,20s", "--lateness", "30s", "--json"]))["token"]

def start(i, *more, extra=""):
    return subprocess.Popen(["taskset", "-c", str(core + i), switchyard, "node", names[i], "--data", names[i], *more],
                            env=dict(os.environ, SWITCHYARD_JAVA_OPTS=f"{options} {extra}"), start_new_session=True,
                            stdout=open(names[i] + ".log", "w"), stderr=subprocess.STDOUT)

def cpu_s(process):
    return sum(map(int, open(f"/proc/{process.pid}/stat").read().rsplit(")", 1)[1].split()[11:13])) / 100

nodes = [start(i, "--found", extra="-XX:DumpLoadedClassList=classes" * (i == 2)) for i in range(3)]
try:
    time.sleep(20)
    urls = ",".join(f"http://127.0.0.1:{port + 10 * i}" for i in range(3))
    spare = ["taskset", "-c", str(core + 3)]
    load = subprocess.Popen([*spare, switchyard, "load", "--url", urls, "--load", "meterline", "--rate", rate, "--for", "110s", "--every", "2s"],
                            env=dict(os.environ, SWITCHYARD_TOKEN=token), stdout=open("load.out", "w"), stderr=subprocess.STDOUT)
    time.sleep(25)
    if "archive" in variants:
        path = glob.glob(work + "/home/lib/switchyard-raft-*")[0] + f":{work}/home/lib/*"
        dump = subprocess.Popen([*spare, "java", "-XX:+UseG1GC", "-Xshare:dump", "-XX:SharedClassListFile=classes", "-XX:SharedArchiveFile=node.jsa",
                                 "-cp", path], stdout=subprocess.DEVNULL)
    time.sleep(5); before = sum(map(cpu_s, nodes)); time.sleep(15); busy = (sum(map(cpu_s, nodes)) - before) / 15
    os.killpg(nodes[2].pid, signal.SIGKILL)
    killed = time.time()
    time.sleep(5)
    started = time.time()
    nodes[2] = start(2, extra="-XX:SharedArchiveFile=node.jsa" * ("archive" in variants))
    load.wait()
finally:
    for node in nodes: os.killpg(node.pid, signal.SIGKILL)

def at(line): return datetime.datetime.fromisoformat(line.split()[0].rstrip(":").replace("Z", "+00:00")).timestamp()

def last_group(pattern):
    first = {}
    for line in open("c.log"):
        if re.search(pattern, line): first.setdefault(line.split(" - ")[1].split()[0], at(line) - started)
    return round(max(first.values(), default=-1), 1)

p99 = [(at(line), float(m[1].replace(",", ""))) for line in open("load.out") if line[:2] == "20" and (m := re.search(r"p99 ([\d.,]+)", line))]
worst = lambda since, until: max((ms for t, ms in p99 if since < t <= until), default=-1)
print(variants, f"cores {busy:.2f}, open {last_group('has no leader|is led')}, voting {last_group('voting|is current')}, current {last_group('is current')},",
      f"leads {last_group('led by c')} s; worst ack p99 before {worst(killed - 15, killed)}, kill {worst(killed, started + 2)}, after {worst(started + 2, 1e18)} ms,",
      "exact" if load.returncode == 0 else "NOT EXACT")
