#!/usr/bin/env python3
"""reads.py SWITCHYARD LATENESS KIND:RATExSECONDS...: what a tenant's read costs an otherwise idle cluster.

KIND is window, usage or floor (/healthz). With a lateness of 3s the windows are sealed. PORT sets the first port.
"""
import glob, json, os, random, socket, subprocess, sys, tempfile, time, urllib.parse

command, lateness, *phases = sys.argv[1:]


def run(*words):
    subprocess.run([command, *words, "--dir", folder], check=True, capture_output=True)


def used():
    """The nodes' CPU nanoseconds without compilers, their wake-ups, the compilers' nanoseconds, and the time."""
    cpu = wakeups = compilers = 0
    for task in (task for node in cluster["processes"] for task in glob.glob(f"/proc/{node['pid']}/task/*")):
        try:
            ns, status = int(open(task + "/schedstat").read().split()[0]), open(task + "/status").read()
        except OSError:
            continue
        if "Compiler" in status:
            compilers += ns
        else:
            cpu += ns
            wakeups += int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])
    return cpu, wakeups, compilers, time.time()


def read(kind, connection):
    iso = lambda s: time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(s))
    tenant = f"t-{int(40000 ** random.random()) - 1}"
    path = {
        "window": f"/v1/windows/5s/{iso(first + 5 * random.randrange(2))}?tenant={tenant}",
        "usage": f"/v1/tenants/{tenant}/usage?from={iso(first)}&to={iso(first + 10)}",
        "floor": "/healthz",
    }[kind]
    began = time.time()
    connection.sendall(f"GET {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {cluster['token']}\r\n\r\n".encode())
    reply = connection.recv(65536)
    assert b" 200 " in reply[:15] and (kind == "floor" or b'"final"' in reply), reply
    return time.time() - began


with tempfile.TemporaryDirectory() as folder:
    try:
        run("up", "--port", os.environ.get("PORT", "7400"), "--windows", "5s,1m", "--lateness", lateness, "--max-future", "3s")
        first = int(time.time()) // 5 * 5 + 5
        run("load", "--prefix", "t", "--rate", "200000", "--late", "0", "--for", "14s")
        cluster = json.load(open(folder + "/cluster.json"))
        ports = [urllib.parse.urlparse(node["url"]).port for node in cluster["processes"]]
        connections = [socket.create_connection(("127.0.0.1", port)) for port in ports]
        time.sleep(3)
        before, _, after = used(), time.sleep(4), used()
        idle = [(b - a) / (after[3] - before[3]) for a, b in zip(before[:2], after)] + [0]
        for phase in phases:
            kind, rate, seconds = phase.replace("x", ":").split(":")
            before, times = used(), []
            while time.time() - before[3] < int(seconds):
                time.sleep(max(0, before[3] + len(times) / int(rate) - time.time()))
                times.append(read(kind, connections[len(times) % 3]))
            after, count = used(), len(times)
            cpu, wakeups, jit = ((b - a - i * (after[3] - before[3])) / count for a, b, i in zip(before, after, idle))
            p50, p99 = (sorted(times)[count * p // 100] * 1e3 for p in (50, 99))
            print(f"{kind} {count // int(seconds)}/s: {cpu / 1e3:.0f} us, compilers {jit / 1e3:.0f} us,",
                  f"{wakeups:.1f} wake-ups, p50 {p50:.2f} ms, p99 {p99:.2f} ms", flush=True)
    finally:
        run("down")
