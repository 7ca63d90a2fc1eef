#!/usr/bin/env python3
"""A slow `restate` is under way, the ledger's leader is killed, and a second command follows. The bills must fit both exits."""
from books import *
from concurrent.futures import ThreadPoolExecutor
def main():
    job = priced(); c = Cluster("c", *FAST, "--jar", job)
    at = c.log_time(); start = at // 10 * 10; tenants = ["a", "b", "c", "d"]
    sent(c, [event("a", at=at, value=25, slow=True, bad=True) for _ in range(4)] + [event(t, at=at, value=100) for t in tenants[1:]])
    for name, *settings in [("v2", "price=2", "ms=2500"), ("v3", "price=3"), ("v4", "picky=1")]:
        c.ok("deploy", name, "--jar", job, *[f"--set={s}" for s in settings])
    c.sealed(10, start)
    def restate(node, *more):
        done = subprocess.run(["./switchyard", "restate", "--from", iso(start), "--to", iso(start + 10), *more, "--url", f"http://127.0.0.1:{c.ports[node]}"],
                              env=dict(os.environ, SWITCHYARD_TOKEN=c.token), capture_output=True, text=True, timeout=150)
        say(*more, "->", done.returncode, done.stderr.strip()[:300]); return done.returncode
    def bill(t):
        code, reply = c.call(f"/v1/tenants/{t}/usage?window=10s&from={iso(start)}&to={iso(start + 10)}")
        return int(reply["adjusted_totals"][0]["sum"]) if code == 200 else str(code)
    wrong = []
    for second, via in [("--with v3", 1), ("--with v4", 1), ("--abandon", 1), ("--with v3 --tenant b", 1), ("--abandon --tenant b", 1), ("--with v3", 0)]:
        need(restate(0, "--with", "v1") == 0, "the reset")
        name = next(g["leader"] for g in c.status()["groups"] if "ledger" in g.values())
        leader = [p["name"] for p in c.info()["processes"]].index(name)
        first = ThreadPoolExecutor(1).submit(restate, (leader + via) % 3, "--with", "v2")
        until(lambda: c.call("/v1/restate")[1], 30, "the first has begun", .1)
        c.signal(leader, signal.SIGKILL)
        two = restate((leader + 2) % 3, *second.split()); one = first.result()
        c.ok("up"); bills = [bill(t) for t in tenants]; say("=>", second, one, two, bills)
        for t, got in zip(tenants, bills):
            right = {0: {200}, 1: {100}, 3: {100, 200, "503"}}[one]
            if two != 1 and ("--tenant" not in second or t == "b"):
                right = {300 if "v3" in second else 100} | (right if two else set())
            if got not in right: wrong.append((second, t, got))
    return [], wrong
run(main)
