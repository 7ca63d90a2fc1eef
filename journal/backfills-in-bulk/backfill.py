#!/usr/bin/env python3
"""backfill.py CHECKOUT CLASSES PORT NODES MILLIONS [live]: times a backfill of that many events, and the reads after it.

CLASSES holds the compiled Gen. It sends 160,000 rows' events as fast as they are taken, all in the same old hour. With
`live` they are in time instead, for the cost of an ordinary event. A warm-up of 4M events to another hour comes first.
"""
import csv, datetime, io, json, os, re, shutil, subprocess, sys, tempfile, time, urllib.request

root, classes, port, nodes, millions = sys.argv[1:6]
live = "live" in sys.argv[6:]
folder = tempfile.mkdtemp(prefix="backfill-", dir=os.environ.get("DATA_IN"))
env = dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx2g")


def command(*words):
    return subprocess.run([root + "/switchyard", *words, "--dir", folder], env=env, check=True, capture_output=True, text=True).stdout


def get(path):
    request = urllib.request.Request(cluster["processes"][0]["url"] + path, headers={"Authorization": "Bearer " + cluster["token"]})
    return json.load(urllib.request.urlopen(request, timeout=120))


def cpu_s():
    """Of the nodes and their workers."""
    groups, ticks = {each["pid"] for each in cluster["processes"]}, 0
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            fields = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
        except OSError:
            continue
        ticks += sum(map(int, fields[11:15])) if int(fields[2]) in groups else 0
    return ticks / os.sysconf("SC_CLK_TCK")


def send(events, hour_s):
    """Gen's events are as old as `age` when they are sent, so they begin in that hour's first minute."""
    age = 0 if live else int(time.time()) - hour_s
    out = subprocess.run(["java", "-Xmx1g", f"-Dage={age}", "-Dover=3000", "-Dconns=24", "-Dbatch=5000", "-cp", classes, "Gen", folder,
                          str(events), "1", "40000", "4", "1", str(hour_s), "3000"], check=True, capture_output=True, text=True).stdout
    while not live and get(f"/v1/invoice-standing?from={iso(hour_s)}&to={iso(hour_s + 3600)}").get("awaited"):
        time.sleep(0.1)
    return [int(each) for each in re.search(r"TOTAL events=(\d+) sum=(\d+)", out).groups()]


def iso(time_s):
    return datetime.datetime.fromtimestamp(time_s, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def adjustments():
    """A tenant's, times the tenants."""
    found, after = 0, "0"
    while page := (reply := get(f"/v1/adjustments?tenant=tenant-7&limit=10000&after={after}"))["adjustments"]:
        found, after = found + len(page), reply["next"]
    return 40_000 * found


try:
    command("up", "--nodes", nodes, "--port", port)
    cluster = json.load(open(folder + "/cluster.json"))
    hour_s = int(time.time()) // 3600 * 3600 - 3 * 3600
    send(4_000_000, hour_s - 7200)
    time.sleep(3)
    before, cpu, began = adjustments(), cpu_s(), time.time()
    events, total = send(int(float(millions) * 1e6), hour_s)
    took = time.time() - began
    result = f"{events / 1e6:.0f}M in {took:.1f} s: {events / took:.0f} events/s, {(cpu_s() - cpu) / events * 1e6:.2f} CPU-s a million"
    if not live:
        result += f", {adjustments() - before} adjustments"
        for _ in range(2):
            began = time.time()
            rows = list(csv.DictReader(io.StringIO(command("export", "--from", iso(hour_s), "--to", iso(hour_s + 3600)))))
            took = time.time() - began
        exact = (sum(int(row["count"]) for row in rows), sum(int(row["sum"]) for row in rows)) == (events, total)
        began = time.time()
        for tenant in range(500):
            get(f"/v1/tenants/tenant-{tenant}/usage?from={iso(hour_s)}&to={iso(hour_s + 3600)}")
        result += f", export {took:.1f} s, exact={exact}, a tenant's read {(time.time() - began) * 2:.1f} ms"
    print(result)
finally:
    command("down")
    shutil.rmtree(folder)
