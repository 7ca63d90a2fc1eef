"""v2 bills the level lx in some small windows, which seal. `rollback --recompute` gives v2 the base's build, which lacks lx.
The cluster is restored from its archive. A stop and a start that are then backfilled into those windows must count. The control has no restore."""
from fleet import *
def main():
    L, t0 = size_beginning_soon(200); J = job(); a = Fleet("a", *shape(L), "--jar", J, "--archive", tmp() + "/archive")
    a.ok("deploy", "v2", "--jar", J, "--set", "extra=1"); a.ok("ramp", "set", "v2", "100"); t = ceil(time.time() + 3, 2); wait_for(a, t)
    need(a.send([vm("k", 100, t)]) == ["accepted"], "the start"); say("before:", invoice(a, t, t + 10)); need(do(a, "rollback", "--recompute").returncode == 0, "rollback")
    if not CONTROL:
        catch_up(a, 2); a.lose(); a = Fleet("b", *shape(L), "--await-restore", "--stock-job", offset=20); need(do(a, "restore", tmp() + "/archive").returncode == 0, "the restore")
    need(a.send([vm("k", 0, t + 1), vm("j", 1, t + 3)], backfill=True) == ["adjusted"] * 2, "the backfills"); say(a.status()["warnings"])
    return {"lv": 107, "lx": 107}, invoice(a, t, t + 10)
run(main)
