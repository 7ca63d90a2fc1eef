#!/usr/bin/env python3
"""Fills real nodes whose disks, or memories, are small and unequal. It prints how much was used when ingest stopped.

Each disk is a tmpfs, so run it in a mount namespace: unshare -m fill.py SWITCHYARD FOLDER PORT CASE
  disk      six nodes in three zones, with disks of 500 and 900 MB, and uneven logs
  memory    the same, with memory for 4 and 8 million identities
  stuck     three nodes, of which one has a small disk; the operator then shortens --remember
  trimmed   the same, with a log so short that the identities are in snapshots
RATE sets the events a second, and WAIT_S how long the operator takes. Past 200, the full replica needs a snapshot.
"""
import datetime
import json
import os
import re
import shutil
import subprocess
import sys
import time
import urllib.request

switchyard, home, port, case = os.path.abspath(sys.argv[1]), sys.argv[2], int(sys.argv[3]), sys.argv[4]
DISKS_MB = {"disk": [500] * 3 + [900] * 3, "memory": [1000] * 6, "stuck": [400, 1500, 1500], "trimmed": [400, 1500, 1500]}[case]
MEMORIES = [4_000_000] * 3 + [8_000_000] * 3 if case == "memory" else None
RATE = os.environ.get("RATE", "60000" if case == "memory" else "100000")
NODES = range(len(DISKS_MB))
address = lambda n: f"127.0.0.{n + 1}:{port + 10 * n}"
children = []


def run(*words):
    done = subprocess.run([switchyard, *words], capture_output=True, text=True)
    return done.stdout + done.stderr


def get(n, path):
    headers = {"Authorization": "Bearer " + os.environ["SWITCHYARD_TOKEN"]}
    return urllib.request.urlopen(urllib.request.Request(f"http://{address(n)}{path}", headers=headers), timeout=10).read().decode()


def status():
    try:
        return json.loads(get(NODES[-1], "/v1/status"))
    except OSError:
        return None


def start(name, words, java=""):
    env = dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx500m " + java)
    children.append(subprocess.Popen([switchyard, *words], env=env, stdout=open(name + ".log", "w"), stderr=subprocess.STDOUT))


def used():
    if MEMORIES:
        return [float(re.search(r"^switchyard_identities(?:\{.*\})? (\S+)", get(n, "/metrics"), re.M)[1]) / MEMORIES[n] for n in NODES]
    return [shutil.disk_usage(f"n{n}").used / shutil.disk_usage(f"n{n}").total for n in NODES]


def show(now):
    shares, sizes = used(), MEMORIES or DISKS_MB
    total = sum(share * size for share, size in zip(shares, sizes)) / sum(sizes)
    out = now.get("room_runs_out_at")
    end = out and round(datetime.datetime.fromisoformat(out.replace("Z", "+00:00")).timestamp() - began)
    moving = [group["group"] for group in now["groups"] if group.get("moving_to")]
    print(f"{time.time() - began:4.0f} s  used {100 * total:3.0f}%  {[round(100 * s) for s in shares]}  forecast {end}"
          f"  caught up {now['caught_up']}  {moving}", flush=True)


def watch(until, limit_s):
    """Returns whether the condition came true."""
    deadline, shown = time.time() + limit_s, 0
    while time.time() < deadline:
        now = status()
        if now and (until(now) or time.time() - shown > 10):
            shown = time.time()
            show(now)
            if until(now):
                return True
        time.sleep(0.5)
    return False


def stops_ingest(now):
    if MEMORIES:
        return max(used()) > 1
    low = {node["name"] for node in now["nodes"] if node["disk_low"]}
    logs = [group for group in now["groups"] if group["group"].startswith("partition")]
    return any(sum(replica["node"] in low for replica in log["replicas"]) >= 2 for log in logs)


os.makedirs(home)
os.chdir(home)
try:
    kept = "20s" if case == "trimmed" else "1h"
    founded = run("init", *[f"n{n}={address(n)}@z{n % 3}" for n in NODES], "--no-tls", "--windows", "10s", "--lateness", "10s",
                  "--max-future", "5s", "--retain-log", kept)
    os.environ["SWITCHYARD_TOKEN"] = re.search(r"sy_\S+", founded)[0]
    os.environ["SWITCHYARD_URL"] = ",".join(f"http://{address(n)}" for n in NODES[1:])
    for n in NODES:
        os.mkdir(f"n{n}")
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISKS_MB[n]}m", "tmpfs", f"n{n}"], check=True)
        start(f"n{n}", ["node", f"n{n}={address(n)}@z{n % 3}", "--no-tls", "--data", f"n{n}/data", "--found"],
              f"-Dswitchyard.mostIdentities={MEMORIES[n]}" if MEMORIES else "")
    for _ in range(60):
        run("confirm-time", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime()))
        if (status() or {}).get("caught_up"):
            break
        time.sleep(1)
    else:
        sys.exit("the cluster did not start")
    began = time.time()
    start("load", ["load", "--rate", RATE, "--for", os.environ.get("FOR", "10m"), "--tenants", "300", "--every", "5s"])
    if case in ("disk", "memory"):
        watch(stops_ingest, 600)
    else:
        watch(lambda now: not now["caught_up"] and now["nodes"][0]["disk_low"], 400)
        watch(lambda now: False, int(os.environ.get("WAIT_S", "10")))
        print(run("retention", "--remember", "10s").splitlines()[0])
        print("came back:", watch(lambda now: now["caught_up"] and not now["nodes"][0]["disk_low"], 60))
finally:
    for child in children:
        child.kill()
