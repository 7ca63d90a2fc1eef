"""Six nodes. Two of control's three are down, and the ledger keeps its majority. Sealed windows must stay readable. --control kills one."""
from machines import *
import itertools
def main():
    with Cluster(*FAST, founders=6, heap="384m") as c:
        at = int(time.time()); c.send([event("acme", at=at) for _ in range(10)]); start = at // 10 * 10
        window = f"/v1/windows/10s/{iso(start)}"; usage = f"/v1/usage?tenant=acme&from={iso(start)}&to={iso(start + 10)}"
        until(lambda: c.ask(window)[1].get("sealed"), 60, "sealed"); p = c.placement(); say(p)
        ledgers = [v for k, v in p.items() if k.startswith("ledger")]
        pair = next((x for x in itertools.combinations(p["control"], 2) if all(len(set(l) - set(x)) >= 2 for l in ledgers)), None)
        if not pair: raise Harness("control and the ledger are on the same nodes")
        for n in pair[:1 if CONTROL else 2]: c.kill(n)
        killed = time.time()
        for after in (10, 40):
            time.sleep(max(0, killed + after - time.time())); got = {}
            for path in (window, usage, "/v1/changes?after=0", "/v1/adjustments?after=0", "/v1/backup"):
                code, reply = c.ask(path, timeout=4); got[path] = code; say(after, "s:", path, code, reply.get("detail", ""))
        for args in (["backup", c.tmp + "/b"], ["export", "--from", iso(start), "--to", iso(start + 10)]):
            d = c.cli(*args); say(args[0], d.returncode, (d.stdout + d.stderr)[-250:])
        return (200, 200), (got[window], got["/v1/changes?after=0"])
run(main)
