"""The sink copies a final window that a bad build billed, and stops. A recompute takes all of that window's rows away, and it seals
empty. After a planned move the sink goes on, and must drop the bad rows. In the control there is no move."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
SHAPE = "--windows", "2s,10s", "--lateness", "50s", "--grace", "1s", "--max-future", "5s"
def body(rig):
    meter = {"name": "egress", "type": "m"}
    for name, meters in ("bad", [meter]), ("good", [{**meter, "where": {"tier": "paid"}}]): json.dump(meters, open(f"{rig.tmp}/{name}.json", "w"))
    c = Cluster(rig, *SHAPE, "--meters", rig.tmp + "/bad.json"); pg = Postgres(rig)
    sink = ("sink", "postgres", "--database", pg.url, "--once")
    start = time.time() // 10 * 10
    c.send([event("acme", at=start, value=1000, tier="free")])
    total = lambda: pg.psql(f"select coalesce(sum(value), 0)::int from switchyard.period_totals('{iso(start)}', '{iso(start + 10)}')")
    until(lambda: c.must(*sink) and total().stdout.strip() == "1000", 30, "the first copy")
    c.must("patch", "v1", "--meters", rig.tmp + "/good.json", "--recompute")
    c.await_sealed(10, start)
    if not CONTROL:
        c.must("backup", rig.tmp + "/last.backup", "--close"); c.must("down")
        c = Cluster(rig, *SHAPE, "--await-restore", "--meters", rig.tmp + "/good.json", name="new", port=PORT + 10)
        c.must("restore", rig.tmp + "/last.backup", "--nothing-lost")
    rows = c.must("export", "--from", iso(start), "--to", iso(start + 10), "--format", "jsonl", "--wait", "30s")
    if rows: raise Harness("the recompute left rows: " + rows)
    say(c.must(*sink).strip(), "missed:", pg.rows("select * from switchyard.missed"), pg.rows("select window_s, version, sealed from switchyard.windows"))
    got = total()
    return got.stdout.strip() != "0", f"expected: 0, as export gives; got: {(got.stdout or got.stderr).strip()}"
main(body)
