"""v1, a jar, is ramped away and retired. Then the archive is turned on, catches up, and the cluster is lost.
--control turns the archive on before v1 is retired."""
from kit import *
def main():
    options = shape(large=30, future=30); place = tmp() + "/archive"
    a = Cluster("a", *options, "--jar", jar("m.addAsSent();")); t0 = a.log_time() // 30 * 30
    a.send([event("acme", value=7)]); a.ok("deploy", "v2", "--jar", jar("m.addAsSent(); ", name="two", members="int x() { return 2; }")); a.ok("ramp", "set", "v2", "100")
    if CONTROL: a.ok("retention", "--archive", place); catch_up(a)
    until(lambda: a.cli("retire", "v1").returncode == 0, 150, "v1 retires", 2)
    a.ok("retention", "--archive", place); a.send([event("acme", value=70)]); t1 = ceil(time.time() + 1, 30); catch_up(a, 1)
    s = a.status(); say({k: s.get(k) for k in ("log_time", "archived_through", "archived_since", "warnings")}); lose(a)
    b = Cluster("b", *options, "--await-restore", "--stock-job", offset=20)
    if show(b.cli("restore", place)).returncode: return {"m": 77}, "no restore"
    return {"m": 77}, invoice(b, t0, t1)
run(main)
