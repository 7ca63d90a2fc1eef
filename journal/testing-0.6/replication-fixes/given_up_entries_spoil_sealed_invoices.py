"""One entry is damaged in all three copies of a log, and the operator gives up the log's end with `declare-current`. That end held the events
and backfills of a window that had sealed. Sending them again, as the manual says, bills them twice, and `restate` wipes out the others.
Both invoices pass for whole. The control damages two copies only."""
from machines import *

def main():
    with Cluster(*FAST, "--logs", "1", heap="384m") as c:
        time.sleep(3); at = time.time(); start = int(at) // 10 * 10; span = ["--from", iso(start), "--to", iso(start + 10)]
        def backfill(events): until(lambda: c.ask("/v1/events?backfill=true", events)[0] in (200, 422), 30, "verdicts")
        def billed(tenant):
            code, reply = until(lambda: (lambda got: got[0] in (200, 410) and got)(c.ask(f"/v1/tenants/{tenant}/usage?from={iso(start)}&to={iso(start + 10)}")), 30, "an invoice")
            total = sum(int(row["sum"]) for row in reply["adjusted_totals"]) if code == 200 else 100
            return "100, or incomplete" if total == 100 else total
        c.send([event("restated", at=at, value=10, id=f"first-{i}") for i in range(10)])
        until(lambda: c.ask(f"/v1/windows/10s/{iso(start)}")[1].get("sealed"), 60, "sealing")
        late = [event("resent", at=at, value=10) for _ in range(10)]; backfill(late); time.sleep(3)
        for n in (1, 2, 3): c.kill(n)
        for n in (1, 2) if CONTROL else (1, 2, 3):
            files = [f for f in glob.glob(f"{c.data(n)}/logs/partition-0/log/*/current/log_*") if b"first-0" in open(f, "rb").read()]
            if not files: raise Harness("the entry is in no recent file")
            flip(files[0], open(files[0], "rb").read().index(b"first-0"))
        for n in (1, 2, 3): c.start(n)
        if not CONTROL:
            until(lambda: "lost committed" in json.dumps(c.status()), 90, "the warning"); time.sleep(3)
            for n in (1, 2, 3): say(c.cli("declare-current", f"n{n}", "--yes").stdout.strip())
        c.settle(); backfill(late); time.sleep(3)
        say("restate exits", c.cli("restate", *span, "--with", "v1", "--tenant", "restated").returncode)
        return {t: "100, or incomplete" for t in ("resent", "restated")}, {t: billed(t) for t in ("resent", "restated")}
run(main)
