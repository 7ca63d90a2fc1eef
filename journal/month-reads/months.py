#!/usr/bin/env python3
"""months.py CHECKOUT RELEASE_0.6 CLASSES PORT TENANTS [levels] [keep]: times tenants' months on three nodes.

CLASSES holds Gen, Reads and Month. The month comes from a backup that Month makes up. Events then flow to the same rows.
`digest` is of 200 tenants' sealed replies, and must be the same for every release.
"""
import datetime, hashlib, json, os, shutil, subprocess, sys, tempfile, time, urllib.request

root, old, classes, port, tenants = sys.argv[1:6]
levels = "levels" in sys.argv[6:]
folder = tempfile.mkdtemp(prefix="months-", dir=os.environ.get("DATA_IN"))
env = dict(os.environ, SWITCHYARD_JAVA_OPTS="-Xmx2g")
seconds = os.environ.get("SECONDS_EACH", "10")


def run(*words):
    done = subprocess.run(words, env=env, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout.strip()


def iso(time_s):
    return datetime.datetime.fromtimestamp(time_s, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def java(*words):
    return ["java", "-Xmx1g", "-XX:+UseSerialGC", "-cp", f"{classes}:{old}/.run/current/lib/*", *words]


def reads(rate, path, connections=48, span=seconds):
    before = cpu_s()
    out = run(*java("Reads", folder + "/new", str(rate), span, tenants, path, str(connections))).split("}")[0]
    return out.split(", ", 1)[1].replace("on-wire ms ", "") + f"}}, {(cpu_s() - before) / int(span):.1f} cores"


def cpu_s():
    stats = [open(f"/proc/{each['pid']}/stat").read().rsplit(")", 1)[1].split() for each in cluster["processes"]]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


json.dump([{"name": "vcpus", "type": "vm", "aggregate": "level", "key": "vm", "value": "n"}], open(folder + "/meters.json", "w"))
job = ["--meters", folder + "/meters.json"] if levels else []
load = None
try:
    run(old + "/switchyard", "up", "--dir", folder + "/old", "--port", port, *job)
    time.sleep(6)  # Until its worker has committed, no window counts as sealed.
    run(old + "/switchyard", "backup", "--dir", folder + "/old", folder + "/empty")
    run(old + "/switchyard", "down", "--dir", folder + "/old")
    run(*java("Month", folder + "/empty", folder + "/month", tenants, *["levels"] * levels))
    run(root + "/switchyard", "up", "--dir", folder + "/new", "--port", port, "--await-restore", *(job or ["--stock-job"]))
    run(root + "/switchyard", "restore", "--nothing-lost", "--dir", folder + "/new", folder + "/month")
    os.remove(folder + "/month")
    cluster = json.load(open(folder + "/new/cluster.json"))
    end_s = (int(time.time()) // 86400) * 86400
    first = iso(end_s - 30 * 86400)
    month = f"/v1/tenants/tenant-%d/usage?from={first}&to={iso(end_s)}"
    so_far = f"/v1/tenants/tenant-%d/usage?from={first}&to={iso(end_s + 2 * 86400)}&so_far=true"
    small = f"/v1/windows/1h/{iso(end_s - 3600)}?tenant=tenant-%d"
    listed = month + "&window=1h"
    load = subprocess.Popen(java("Gen", folder + "/new", "10000", "3000", tenants, "4", "1"), stdout=subprocess.DEVNULL)
    for _ in range(2):
        print("cold month:", reads(5000, month, span="10"), flush=True)
    print("month:", reads(5000, month), flush=True)
    reads(5000, so_far)
    print("so far:", reads(5000, so_far), flush=True)
    heavy = subprocess.Popen(java("Reads", folder + "/new", "300", str(int(seconds) + 2), tenants, listed, "96"), stdout=subprocess.PIPE, text=True)
    time.sleep(1)
    print("small beside heavy:", reads(100, small), "| heavy:", heavy.communicate()[0].split(" of ")[0], flush=True)
    if "keep" in sys.argv[6:]:
        print(folder, month, so_far, flush=True)
        while not os.path.exists(folder + "/stop"):
            time.sleep(1)
    digest = hashlib.sha256()
    for tenant in range(200):
        url = cluster["processes"][tenant % 3]["url"] + month % tenant
        reply = json.load(urllib.request.urlopen(urllib.request.Request(url, headers={"Authorization": "Bearer " + cluster["token"]})))
        assert reply["sealed"] and reply["totals"][0]["sum"] == str(720 * (tenant + 1)), reply
        digest.update(json.dumps(reply, sort_keys=True).encode())
    print("digest", digest.hexdigest()[:12], json.dumps(reply["totals"][-1]))
finally:
    if load:
        load.terminate()
    for each in ("old", "new"):
        subprocess.run([root + "/switchyard", "down", "--dir", f"{folder}/{each}"], capture_output=True)
    shutil.rmtree(folder)
