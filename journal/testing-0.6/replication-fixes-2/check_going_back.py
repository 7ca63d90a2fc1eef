"""0.5.0 ($OLD5) founds a cluster. This build votes a member out, takes `declare-current`, and writes snapshots with parity. All three snapshots get a bad
page, and are mended. Two nodes go back to 0.5.0, and members are voted out again. The invoice must stay whole, and resends duplicates."""
import threading
from machines import *
def main():
    here, old = os.getcwd(), os.environ["OLD5"]; os.chdir(old)
    c = Cluster(*FAST, "--remember", "1h", "--logs", "1", heap="384m"); c.env["SWITCHYARD_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1"
    with c:
        def start(n, release): os.chdir(release); c.start(n); os.chdir(here)
        def files(group, name): return [glob.glob(f"{c.data(n)}/logs/{group}/snapshots/0*/files/{name}") for n in (1, 2, 3)]
        def vote_out(n):
            c.power_off(n); until(lambda: (lambda gs: gs and all(r.get("voted_out") for g in gs for r in g["replicas"] if r["node"] == f"n{n}"))(c.status().get("groups")), 60, f"n{n} is voted out"); time.sleep(2)
        def state():
            r = until(lambda: (lambda code, r: code == 200 and r.get("sealed") and r)(*c.ask(f"/v1/tenants/acme/usage?from={iso(first)}&to={iso(first + 10)}")), 45)
            got = sum(int(row["sum"]) for row in r["adjusted_totals"]) if r else "no answer", set(c.verdicts([dict(e, time=iso(time.time())) for e in events]))
            say(got, c.status().get("warnings")); return got
        c.command("retention", "--log", "20s")
        of_old = set()
        for n in (1, 2): c.stop(n); of_old |= {(n, os.path.basename(p)) for p in files("*", "*")[n - 1] if p.endswith(".sst") or "/ids-" in p}; start(n, here); c.settle()
        say("0.5.0 wrote these, which get no parity:", sorted(of_old))
        now = time.time(); first = int(now) // 10 * 10; events = [event("acme", at=now, value=10) for _ in range(1000)]; c.send(events)
        stop = threading.Event()
        def hurry():
            while not stop.wait(.02): c.ask("/v1/events?backfill=true", [event("other", at=time.time() - 100)], 2)
        threading.Thread(target=hurry, daemon=True).start()
        vote_out(3); c.power_off(2); start(3, old); time.sleep(15)
        def declare(): say([c.cli("declare-current", f"n{n}", "--yes", via=[n]).stdout.strip() for n in (1, 3)]); return until(lambda: c.verdicts([event("warm")], [1], 3) == ["accepted"], 12)
        until(declare, 90, "the two go on"); start(2, here); c.settle(); got = [state()]
        until(lambda: all(files("ledger", "*.sst") + files("partition-0", "ids-*")), 300, "snapshots"); stop.set()
        for n in (1, 2, 3): c.kill(n)
        for path in sum(files("ledger", "*") + files("partition-0", "*") + files("control", "*"), []):
            size = os.path.getsize(path)
            if size and not any(path.startswith(c.data(n)) and path.endswith(name) for n, name in of_old): flip(path, size - 1)
        say("damaged:", [os.path.basename(p) for p in files("*", "*")[0]])
        for n in (1, 2, 3): start(n, old if n == 3 else here)
        if not until(c.settled, 120): return "all caught up", c.status().get("warnings")
        got.append(state()); c.stop(1); start(1, old); c.settle(); vote_out(2); start(2, here); c.settle(); got.append(state())
        return [(10000, {"duplicate"})] * 3, got
run(main)
