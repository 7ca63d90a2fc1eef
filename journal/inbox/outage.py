"""Takes one log away from six nodes for five minutes, and says what senders of stored acks saw. From the root of a checkout:

    python3 journal/inbox/outage.py at-once|in-turn|memory [SECONDS]
    unshare -m python3 journal/inbox/outage.py disk|frozen [SECONDS]   # as root: two disks fill up, or one stops
"""
import collections, glob, http.client, json, os, shutil, subprocess, sys, threading, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "../../system-tests/rigs"))
from nodes import Cluster, OwnDisks, event, run, say, until

MODE, SECONDS = sys.argv[1], int((sys.argv[2:] or [300])[0])
seen, lock, done = collections.defaultdict(list), threading.Lock(), threading.Event()

class Six(OwnDisks if MODE in ("disk", "frozen") else Cluster):
    def start(self, n, *more):
        small = " -Dswitchyard.mostIdentities=150000" if MODE == "memory" else ""
        self.env["SWITCHYARD_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1" + small
        super().start(n, *more)

def probe(c, n):
    while not done.wait(0.2):
        link, began = http.client.HTTPConnection("127.0.0.1", c.port(n), timeout=20), time.time()
        try:
            link.request("POST", "/v1/events", json.dumps([event(f"probe-{i}") for i in range(60)]),
                         {"Authorization": "Bearer " + c.token, "Content-Type": "application/json", "Prefer": "respond-async"})
            reply = link.getresponse(); stored = reply.read().count(b'"logged_by"')
            status = reply.status if reply.status != 202 or stored == 60 else "part"
        except OSError: status = 0
        with lock: seen[status].append(time.time() - began)

def report(c, nodes):
    with lock: span = dict(seen); seen.clear()
    waits = sorted(t for each in span.values() for t in each) or [0]
    ages, size = [0], 0
    for n in nodes:
        for path in glob.glob(c.data(n) + "/logs/inbox-*/**", recursive=True):
            try:
                if os.path.isfile(path):
                    size += os.path.getsize(path)
                    if os.path.basename(path).startswith("log_"): ages.append(time.time() - os.path.getmtime(path))
            except OSError: pass
    say({k: len(v) for k, v in span.items()}, f"median {waits[len(waits) // 2] * 1000:.0f} ms, most {waits[-1] * 1000:.0f} ms;",
        f"inboxes {size >> 20} MiB, oldest log file ended {max(ages):.0f} s ago")

def main():
    with Six("--windows", "10s,1m", "--logs", "6", founders=6) as c:
        groups = {g["group"]: [int(r["node"][1:]) for r in g["replicas"]] for g in c.ask("/v1/status")[1]["groups"]}
        pair = next(p for name, nodes in groups.items() if name.startswith("partition") for p in [[n for n in nodes if n not in groups["control"]][:2]] if len(p) == 2)
        say(groups, "victims", pair)
        alive = [n for n in range(1, 7) if MODE in ("memory", "disk", "frozen") or n not in pair]
        urls = lambda nodes: ",".join(f"http://127.0.0.1:{c.port(n)}" for n in nodes)
        load = subprocess.Popen(["./switchyard", "load", "--via=http", "--acks=stored", "--rate=2000", "--tenants=500", f"--for={SECONDS + 75}s", "--every=30s",
                                 "--url", urls(alive)], env=c.env, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        for n in alive: threading.Thread(target=probe, args=(c, n), daemon=True).start()
        time.sleep(20); report(c, alive); say("the fault begins")
        if MODE == "in-turn": c.kill(pair[0]); time.sleep(20); report(c, alive)
        for n in pair:
            if MODE in ("at-once", "in-turn"): c.kill(n)
            if MODE == "disk": c.sh("fallocate", "-l", str(shutil.disk_usage(c.disk(n)).free - (1 << 20)), c.disk(n) + "/foreign")
        if MODE == "frozen": c.freeze(pair[0])
        end = time.time() + SECONDS
        for step in [10, 20] + [30] * SECONDS:
            if time.time() >= end: break
            time.sleep(step); report(c, alive)
        say("the fault ends;", c.ask("/v1/status")[1].get("warnings"))
        for n in pair:
            if MODE == "disk": os.remove(c.disk(n) + "/foreign")
            if MODE == "frozen": c.thaw(n)
            c.start(n)
        if MODE == "memory": c.cli("retention", "--remember", "1s")
        while load.poll() is None: until(lambda: load.poll() is not None, 15); report(c, alive)
        done.set(); print(load.stdout.read())
        return load.returncode != 0, f"load exited {load.returncode}"

run(main)
