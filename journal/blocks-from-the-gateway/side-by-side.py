#!/usr/bin/env python3
"""Runs several benches at once, and prints each one's cost and the bytes that its nodes send each other for an event.

Run it from a built checkout: side-by-side.py 'NAME|JAVA OPTIONS|BENCH OPTIONS' ...
"""
import glob, json, os, re, subprocess, sys, tempfile, time
from concurrent.futures import ThreadPoolExecutor


def sent_between(pids):
    sockets = re.findall(r"(\S+) +(\S+) +users:\(\(.*?pid=(\d+).*\n.*?bytes_acked:(\d+)", subprocess.getoutput("ss -tinpH"))
    ends = {local for local, _, pid, _ in sockets if int(pid) in pids}
    return sum(int(sent) for _, peer, pid, sent in sockets if int(pid) in pids and peer in ends)


def bench(spec):
    name, java, options = spec.split("|")
    with tempfile.TemporaryDirectory(dir=os.environ.get("DATA")) as data:
        run = subprocess.Popen(["./switchyard", "bench", "--json", "--data", data, *options.split()], text=True,
                               env={**os.environ, "SWITCHYARD_JAVA_OPTS": java}, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        time.sleep(55)  # Past the backlog of its start.
        pids = {process["pid"] for process in json.load(open(glob.glob(data + "/*/cluster.json")[0]))["processes"]}
        before, began = sent_between(pids), time.time()
        time.sleep(20)
        rate = (sent_between(pids) - before) / (time.time() - began)
        result = json.loads(run.communicate()[0])
    two = result["two_versions"]
    return "%s: %d/s, cost %.3f (workers %.3f), ack p99 %s ms, %.0f B between nodes, %d B to disk, exact %s" % (
        name, two["events_per_s"], two["cpu_s_per_million"], two["workers_cpu_s_per_million"], two["ack"]["p99_ms"],
        rate / two["events_per_s"], two["disk_bytes_per_event"], result["exact"])


with ThreadPoolExecutor(len(sys.argv)) as pool:
    print("\n".join(pool.map(bench, sys.argv[1:])))
