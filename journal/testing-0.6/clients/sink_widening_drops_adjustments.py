"""The sink has deleted old small windows, as its --window asked, and is told to keep them again. `period_totals` stops refusing them
before their adjustments are back, so a sealed period is short, with no error. In the control they were never deleted."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
import collections
def body(rig):
    c = Cluster(rig, *FAST); pg = Postgres(rig)
    start = time.time() // 10 * 10 + 10
    c.send([event(f"t{i}", at=start) for i in range(4000)])
    c.await_sealed(10, start)
    c.send([event(f"t{i}", at=start, value=1000) for i in range(4000)], "?backfill=true")
    sink = lambda sizes: c.must("sink", "postgres", "--database", pg.url, "--once", "--window", sizes)
    sink("2s=2d,10s" if CONTROL else "2s=5s,10s")
    query = f"select coalesce(sum(value), 0)::int from switchyard.period_totals('{iso(start)}', '{iso(start + 2)}', 't1')"
    first = pg.psql(query); say("before:", first.stdout.strip() or first.stderr.splitlines()[0])
    open(rig.tmp + "/q.sql", "w").write((query + "; select from pg_sleep(0.005);\n") * 20000)
    reader = rig.spawn([pg.bin + "/psql", pg.url, "-XAtqf", rig.tmp + "/q.sql"], "reader", env={**os.environ, "PGOPTIONS": "-c jit=off"})
    sink("2s=3d,10s"); time.sleep(.5); reader.terminate(); reader.wait()
    seen = collections.Counter(line for line in rig.log("reader").splitlines() if line.isdigit())
    if "1001" not in seen: raise Harness(f"the copy never got right: {seen}")
    return set(seen) != {"1001"}, f"expected: 1001 or a refusal in every query; got: {dict(seen)}"
main(body)
