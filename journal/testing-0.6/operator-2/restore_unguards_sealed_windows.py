"""A guarded plan stands at one step while a large window seals, and is then waived. That window keeps its guard, so the base bills a backfill on which
the candidate is wrong. It must do so after a restore from the archive too. The control has no restore."""
from fleet import *
def main():
    J = jar('m.add(e.value().multiply(e.data().containsKey("odd") ? price : BigDecimal.ONE));', 'BigDecimal price; public void configure(Map<String,String> s) { price = new BigDecimal(s.getOrDefault("price", "1")); }')
    a = Fleet("a", *shape(), "--jar", J, "--archive", tmp() + "/archive"); a.ok("deploy", "v2", "--jar", J, "--set", "price=1000")
    a.ok("ramp", "start", "v2", "--steps", "50,100", "--over", "1h", "--by", "buckets", "--first", "acme", "--allow-unseen")
    until(lambda: a.send([event("acme", value=0)]) and "ramp_step" in str(a.call("/v1/trail")[1]), 60, "the first step"); t0 = ceil(time.time() + 5, 10)
    a.sealed(10, t0); time.sleep(1); need(do(a, "waive", "v2").returncode == 0, "waive")
    if not CONTROL:
        catch_up(a, 2); a.lose(); a = Fleet("b", *shape(), "--await-restore", "--stock-job", offset=20); need(do(a, "restore", tmp() + "/archive").returncode == 0, "the restore")
    need(a.send([event("acme", at=t0 + 1, odd=True)], backfill=True) == ["adjusted"], "the backfill")
    return {"m": 1}, invoice(a, t0, t0 + 10)
run(main)
