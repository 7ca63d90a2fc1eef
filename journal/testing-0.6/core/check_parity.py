"""A page goes bad in every table of sealed history and every file of identities, in the snapshots of all three nodes.
All must catch up, with the invoice whole and resends still duplicates."""
import threading
from machines import *

def main():
    with Cluster(*FAST, "--remember", "1h", "--logs", "1", heap="384m") as c:
        c.command("retention", "--log", "20s")
        def files(group, name): return [glob.glob(f"{c.data(n)}/logs/{group}/snapshots/0*/files/{name}") for n in (1, 2, 3)]
        def bill():
            r = until(lambda: (lambda code, r: code == 200 and r.get("sealed") and r)(*c.ask(f"/v1/tenants/acme/usage?from={iso(start)}&to={iso(start + 10)}")), 45)
            return sum(int(row["sum"]) for row in r["adjusted_totals"]) if r else "no answer"
        now = time.time(); start = int(now) // 10 * 10; events = [event("acme", at=now, value=10) for _ in range(1000)]; c.send(events); bill()
        stop = threading.Event()
        def hurry():
            """Another tenant's backfills bring the ledger's snapshots sooner."""
            while not stop.wait(.02): c.ask("/v1/events?backfill=true", [event("other", at=time.time() - 100)])
        threading.Thread(target=hurry, daemon=True).start()
        until(lambda: all(files("ledger", "*.sst") + files("partition-0", "ids-*")), 400, "snapshots"); stop.set()
        for n in (1, 2, 3): c.kill(n)
        for path in sum(files("ledger", "*.sst") + files("partition-0", "ids-*"), []):
            with open(path, "r+b") as f: f.write(os.urandom(min(4096, os.path.getsize(path))))
        for n in (1, 2, 3): c.start(n)
        if not until(c.settled, 120): return "all caught up", c.status().get("warnings")
        return (10000, {"duplicate"}), (bill(), set(c.verdicts([dict(e, time=iso(time.time())) for e in events])))
run(main)
