#!/usr/bin/env python3
"""Times `events`, `audit` and `restate` on a local cluster of three nodes, and checks what they give.

Usage: measure.py CHECKOUT DIR PORT SECONDS [PART...]

It sends 500,000 events a second for so many seconds, unless DIR has them already, and leaves DIR for the next run.
The parts are events, tenant, audit, dry, restate and live. The default is all.
"""
import datetime, decimal, json, os, subprocess, sys, threading, time, urllib.parse, urllib.request

checkout, folder, port, seconds = sys.argv[1:5]
parts = sys.argv[5:] or ["events", "tenant", "audit", "dry", "restate", "live"]


def run(*words, out=subprocess.PIPE):
    done = subprocess.run([checkout + "/switchyard", *map(str, words), "--dir", folder], stdout=out, stderr=subprocess.PIPE, text=True)
    if done.returncode:
        raise RuntimeError(f"{words}: {done.stderr[-400:]} {(done.stdout or '')[-400:]}")
    return done.stdout


def iso(time_s):
    return datetime.datetime.fromtimestamp(time_s, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def cluster():
    return json.load(open(folder + "/cluster.json"))


def call(path, method="GET"):
    known = cluster()
    request = urllib.request.Request(known["processes"][0]["url"] + path, method=method, headers={"Authorization": "Bearer " + known["token"]})
    return urllib.request.urlopen(request).read()


def spent():
    """CPU seconds of the nodes and their workers, and the bytes that the nodes have read from files and pipes."""
    nodes, ticks, read = {each["pid"] for each in cluster()["processes"]}, 0, 0
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            stat = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
            if int(stat[2]) in nodes:
                ticks += sum(map(int, stat[11:15]))
            if int(pid) in nodes:
                read += int(open(f"/proc/{pid}/io").readline().split()[1])
        except OSError:
            pass
    return ticks / 100, read


def timed(name, count, work):
    (cpu, read), began = spent(), time.time()
    try:
        result = work()
    except Exception as failure:
        print(f"{name}: FAILED {failure}", flush=True)
        return None
    took, (cpu_after, read_after) = time.time() - began, spent()
    print(f"{name}: {took:.1f} s, {count / took:,.0f} events/s, {cpu_after - cpu:.1f} CPU-s, {(read_after - read) / 1e6:,.0f} MB read", flush=True)
    return result


def totals(span):
    rows = [json.loads(row) for row in run("export", *span, "--format", "jsonl").splitlines()]
    by_tenant = {}
    for row in rows:
        by_tenant[row["tenant"]] = by_tenant.get(row["tenant"], 0) + row["count"]
    return by_tenant, sum(decimal.Decimal(row["sum"]) for row in rows)


def list_by_command(span, tenant, expected):
    with open(folder + "/listed", "w") as listed:
        run("events", "--tenant", tenant, *span, out=listed)
    lines = int(subprocess.check_output(["wc", "-l", folder + "/listed"]).split()[0])
    os.remove(folder + "/listed")
    assert lines == expected, (lines, expected)


def list_by_http(span, tenant, expected):
    path, after, count = f"/v1/tenants/{tenant}/events?from={span[1]}&to={span[3]}&limit=10000", "", 0
    while True:
        page = call(path + after)
        count += page.count(b'"logged_at"')
        if page.endswith(b"]}"):
            assert count == expected, (count, expected)
            return
        after = "&after=" + urllib.parse.quote(page[page.rindex(b':"') + 2:-2])


def acks():
    return [line.strip() for line in run("load", "--rate", 100000, "--for", "15s", "--late", 0).splitlines() if "ack" in line.lower()][-1:]


def main():
    if not os.path.exists(folder + "/span"):
        run("retention", "--log", "1d")
        run("deploy", "v2", "--set", "scale=2")
        start = int(time.time()) // 10 * 10 - 10
        run("load", "--load", "meterline", "--via", "client", "--rate", 500000, "--for", seconds + "s", "--late", 0, "--too-late", 0,
            "--stray", 0, "--skew", "0s", "--burst", 1, "--tenants", 40000, "--reads", 0)
        end = int(time.time()) // 10 * 10 + 10
        time.sleep(end + 8 - time.time())
        json.dump([start, end], open(folder + "/span", "w"))
    start, end = json.load(open(folder + "/span"))
    span = ["--from", iso(start), "--to", iso(end)]
    by_tenant, before = totals(span)
    events, ranked = sum(by_tenant.values()), sorted(by_tenant, key=by_tenant.get)
    largest, small = ranked[-1], ranked[len(ranked) // 2]
    print(f"{events:,} events, {by_tenant[largest]:,} of the largest tenant", flush=True)
    window = ["10s", iso(start + 10 + (end - start) // 30 * 10 - 10)]
    if "events" in parts:
        timed("events, command", by_tenant[largest], lambda: list_by_command(span, largest, by_tenant[largest]))
        timed("events, HTTP", by_tenant[largest], lambda: list_by_http(span, largest, by_tenant[largest]))
    if "tenant" in parts:
        timed("audit --tenant", by_tenant[small], lambda: run("audit", *window, "--tenant", small))
        timed("restate --tenant", by_tenant[small], lambda: run("restate", *span, "--with", "v1", "--tenant", small))
    if "audit" in parts:
        timed("audit", 5e6, lambda: run("audit", *window))
    if "dry" in parts:
        timed("restate, no difference, command", events, lambda: run("restate", *span, "--with", "v1"))
        timed("dry run, all differ, HTTP", events, lambda: call(f"/v1/restate?from={span[1]}&to={span[3]}&with=v2&dry_run=true", "POST"))
    if "restate" in parts:
        for version, factor in (("v2", 2), ("v1", 1)):
            report = timed("restate, all differ, command", events, lambda: json.loads(run("restate", *span, "--with", version, "--json")))
            assert totals(span)[1] == factor * before
            print(f"  {report['adjustments']:,} adjustments, and the total is right", flush=True)
    if "live" in parts:
        print("acks alone:", acks(), acks(), flush=True)
        stop = threading.Event()

        def restate_meanwhile():
            while not stop.is_set():
                run("restate", *span, "--with", "v2", "--dry-run")
        beside = threading.Thread(target=restate_meanwhile)
        beside.start()
        try:
            print("acks beside dry runs:", acks(), acks(), flush=True)
        finally:
            stop.set()
            beside.join()


os.environ.setdefault("SWITCHYARD_JAVA_OPTS", "-Xmx2g")
run("up", "--port", port, "--windows", "2s,10s", "--lateness", "4s", "--grace", "1s", "--max-future", "2s")
try:
    main()
finally:
    run("down")
