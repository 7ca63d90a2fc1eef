"""A version with a level is deployed while a sink runs. Then `patch v1 --like v2 --recompute` gives the level to windows that are
still unsealed. The sink never copies their levels, and `period_totals` is short for good. The control starts the sink after the patch."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    json.dump([{"name": "vcpu_seconds", "type": "vm", "aggregate": "level", "key": "vm"}], open(rig.tmp + "/m.json", "w"))
    c = Cluster(rig, "--windows", "2s,10s", "--lateness", "60s", "--grace", "1s"); pg = Postgres(rig)
    sink = ("sink", "postgres", "--database", pg.url)
    if not CONTROL: c.start("sink", *sink)
    start = time.time() // 10 * 10 - 20; end = start + 40
    c.send([event("acme", "vm", at=start + 1, vm="a", value=4)])
    c.must("deploy", "v2", "--meters", rig.tmp + "/m.json")
    time.sleep(9)  # Longer than a pass of the sink.
    say(c.must("patch", "v1", "--like", "v2", "--recompute").strip())
    if CONTROL: c.start("sink", *sink)
    c.await_sealed(10, end - 1)
    rows = c.must("export", "--from", iso(start), "--to", iso(end), "--format", "jsonl", "--wait", "30s")
    exported = sum(int(json.loads(row).get("value", 0)) for row in rows.splitlines())
    if exported != 4 * 39: raise Harness(f"export gave {rows}")
    say(c.must(*sink, "--once").strip(), "missed:", pg.rows("select * from switchyard.missed"))
    got = pg.psql(f"select coalesce(sum(value), 0)::int from switchyard.period_totals('{iso(start)}', '{iso(end)}')")
    return got.stdout.strip() != str(exported), f"expected: {exported} vCPU seconds, as export gives; got: {(got.stdout or got.stderr).strip()}"
main(body)
