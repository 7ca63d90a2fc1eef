"""The sink has rightly copied a level with a backfill, and the cluster has since expired the small windows. A sink that is told to
keep those longer lists them in `missed` for good, and their invoices fail. The control keeps the option."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    json.dump([{"name": "vcpu_seconds", "type": "vm", "aggregate": "level", "key": "vm"}], open(rig.tmp + "/m.json", "w"))
    c = Cluster(rig, *FAST, "--meters", rig.tmp + "/m.json"); pg = Postgres(rig)
    start = time.time() // 10 * 10
    c.await_sealed(10, start + 10)
    c.send([event("acme", "vm", at=start, vm="a", value=4)], "?backfill=true")
    sink = lambda sizes: c.must("sink", "postgres", "--database", pg.url, "--once", "--window", sizes)
    sink("2s=90d,10s")
    query = f"select coalesce(sum(value), 0)::int from switchyard.period_totals('{iso(start + 4)}', '{iso(start + 20)}')"
    c.must("retention", "--window", "2s=10s")
    until(lambda: c.call(f"/v1/windows/2s/{iso(start + 8)}")[0] == 410, 120, "small windows to expire")
    sink("2s=90d,10s")
    if pg.psql(query).stdout.strip() != "64": raise Harness(f"the first copy gave {pg.psql(query)}")
    for _ in range(2): sink("2s=90d,10s" if CONTROL else "2s=400d,10s")
    got = pg.psql(query)
    return got.stdout.strip() != "64", f"expected: 64; got: {(got.stdout or got.stderr).splitlines()[0]}"
main(body)
