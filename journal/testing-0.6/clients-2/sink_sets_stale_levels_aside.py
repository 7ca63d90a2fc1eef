"""A sink that runs now and then (--once) has copied a level. A stop is then backfilled, and the archive has it when the cluster is lost. Nothing is
lost, but the sink takes its own stale values for ones that the restored cluster lacks: it refuses the period, and tells the operator to bill them.
In the control the sink runs once more before the loss."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from pooler import *
def body(rig):
    m = rig.tmp + "/m.json"; json.dump([{"name": "vcpu_seconds", "type": "vm", "aggregate": "level", "key": "k"}], open(m, "w"))
    shape = [*FAST, "--max-future", "2s", "--meters", m]; c = Cluster(rig, *shape, "--archive", rig.tmp + "/a"); pg = Postgres(rig)
    sink = lambda: c.cli("sink", "postgres", "--database", pg.url, "--once")
    a = int(time.time()) // 10 * 10 + 10; b = a + 20; time.sleep(a - time.time()); c.send([event("acme", "vm", a, k=1, value=8)], "?backfill=true"); c.await_sealed(10, b - 1)
    sink(); c.send([event("acme", "vm", a + 1, k=1, value=0)], "?backfill=true")
    if CONTROL: sink()
    mark = iso(time.time() + 3); until(lambda: c.call("/v1/status")[1].get("archived_through", "") > mark, 60, "the archive"); [c.signal(n, signal.SIGKILL) for n in range(3)]
    c = Cluster(rig, *shape, "--await-restore", port=PORT + 20, name="new"); c.must("restore", rig.tmp + "/a"); say(sink().stderr)
    want = sum(row[3] for row in exported(c, a, b).values()); aside = pg.psql("select coalesce(sum(value), 0) from switchyard.superseded_levels where window_s = 10").stdout.strip() or "0"
    if want != 8: raise Harness(f"export gave {want}")
    try: got = sum(row[3] for row in in_postgres(pg, a, b).values())
    except Harness as x: say(x); got = "a refusal"
    return got != 8, f"expected: 8 vCPU seconds as export gives, and nothing to bill by hand; got: {got}, and {Decimal(aside):.0f} to bill by hand"
main(body)
