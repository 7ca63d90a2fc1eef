"""An operator raises `lateness_s` in charter.json, and restarts one node at a time, each until `caught_up`. No node objects.
A window that was sealed with 100 events is then open again and empty, and a late event is accepted but never counts.
--control: the same restarts, with the charter unchanged."""
import threading
from machines import *

def main():
    with Cluster(*FAST, "--logs", "3", heap="384m") as c:
        def bill(sealed=True):
            r = until(lambda: (lambda code, r: code == 200 and (r.get("sealed") or not sealed) and r)(*c.ask(f"/v1/tenants/acme/usage?from={iso(start)}&to={iso(start + 10)}")), 130, "usage")
            return sum(int(row["sum"]) for row in r.get("adjusted_totals", [])), r["status"], "sealed" if r.get("sealed") else "unsealed"
        now = time.time(); start = int(now) // 10 * 10; c.send([event("acme", at=now, value=10) for _ in range(100)]); say("before:", bill())
        def snapshots(): return {max(glob.glob(c.data(n) + "/logs/ledger/snapshots/0*"), default=n) for n in (1, 2, 3)}
        before, stop = snapshots(), threading.Event()
        def hurry():
            """The ledger makes a snapshot every few minutes. Another tenant's backfills only bring it sooner."""
            while not stop.wait(.02): c.ask("/v1/events?backfill=true", [event(f"other{i}", at=time.time() - 900) for i in range(8)])
        for _ in range(3): threading.Thread(target=hurry, daemon=True).start()
        try: until(lambda: not snapshots() & before, 60, "snapshots of the ledger")
        finally: stop.set()
        path = c.tmp + "/charter.json"; old = open(path).read(); charter = json.loads(old)
        if not CONTROL: charter["settings"]["lateness_s"] = 120
        open(path, "w").write(json.dumps(charter))
        for n in (1, 2, 3):
            c.stop(n); c.start(n); until(lambda: not c.alive(n) or c.settled(), 60)
            if not c.alive(n): say("refused:", c.log(n)[-300:]); open(path, "w").write(old); c.start(n); c.settle()
        after = bill(False); say("after the restarts:", after)
        say("a late event of 5:", until(lambda: [v for v in c.verdicts([event("acme", at=now, value=5, id="late")]) if v != "unknown"], 30, "a verdict"))
        counts = c.verdicts([event("acme", at=now, value=5, id="late")]) == ["duplicate"]; last = bill(); say("at last:", last, "warnings:", c.status().get("warnings"))
        return ((1000, "final", "sealed"), 1000 + 5 * counts), (after, last[0])
run(main)
