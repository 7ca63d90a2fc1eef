"""The base computes a retired version's backfills, but the retired version says which levels its windows have.

So if the base has renamed a level, a backfilled machine is billed under neither name.
"""
import time

from ramps import CONTROL, Cluster, event, main, until


def test():
    cluster = Cluster("--windows", "2s", "--lateness", "4s")
    old, new = (
        cluster.file(name, [{"name": name, "type": "vm", "aggregate": "level", "key": "vm"}]) for name in ("cpu", "vcpu"))
    cluster.options += ["--meters", old]
    with cluster:
        start = time.time() // 2 * 2
        cluster.run("deploy", "v2", "--meters", new)
        cluster.sealed(2, start)
        cluster.run("ramp", "set", "v2", "100")
        if not CONTROL:
            until("v1 to retire", lambda: cluster.cli("retire", "v1").returncode == 0)
        cluster.send([event("acme", "vm", start, vm="a", value=8), event("acme", "vm", start + 1, vm="a", value=0)], "adjusted")
        rows = until("the backfill to show", lambda: cluster.usage("acme", start, start + 2)[1].get("adjusted_totals"))
        return 8, sum(float(row["value"]) for row in rows)


main(test)
