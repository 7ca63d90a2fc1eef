"""The sink leaves out the small windows for a while. Meanwhile they expire in the cluster, and their span is restated. Once the sink
takes that size again, `period_totals` invoices the old price, and `missed` is empty. In the control it never leaves them out."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    c = Cluster(rig, *FAST, "--set", "scale=1000"); pg = Postgres(rig)
    start = time.time() // 10 * 10 + 10
    c.send([event("acme", at=start + at, value=5) for at in (8, 12)])
    c.must("deploy", "v2", "--set", "scale=1")
    c.await_sealed(10, start + 10)
    sink = lambda sizes: c.must("sink", "postgres", "--database", pg.url, "--once", "--window", sizes)
    meanwhile = "2s,10s" if CONTROL else "10s"
    sink("2s,10s"); sink(meanwhile)
    c.must("retention", "--window", "2s=10s")
    until(lambda: c.call(f"/v1/windows/2s/{iso(start + 8)}")[0] == 410, 120, "small windows to expire")
    c.must("restate", "--from", iso(start), "--to", iso(start + 20), "--with", "v2")
    sink(meanwhile); sink("2s,10s")
    got = pg.psql(f"select sum(value)::int from switchyard.period_totals('{iso(start + 8)}', '{iso(start + 20)}')")
    if got.returncode and "trusted" not in got.stderr: raise Harness(got.stderr)
    return got.stdout.strip() not in ("", "10"), f"expected: 10 or a refusal; got: {(got.stdout or got.stderr).splitlines()[0]}"
main(body)
