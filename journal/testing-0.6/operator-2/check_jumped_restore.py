"""A check: a cluster's log time jumps 5 minutes, and it takes backfills on both sides of the jump. Its backup is restored, which leaves gaps in the adjustments' positions.
The heir is then restored from its archive, and moved. Each time, the invoice of the time before the jump must be right."""
from fleet import *
def main():
    a = Fleet("a", *shape()); t = int(time.time()); t0 = t // 10 * 10; a.send([event("acme", at=t)]); invoice(a, t0, t0 + 10)
    a.lose(); a.more = ["--clock-offset", "+5m"]; [a.start(n) for n in range(3)]
    until(lambda: a.cli("confirm-time", iso(time.time() + 300)).returncode == 0 and a.log_time() > t + 250, 90, "the jump")
    for at, value in (t + 200, 5), (t, 10), (t + 220, 5): need(a.send([event("acme", at=at, value=value)], backfill=True) == ["adjusted"], "a backfill")
    a.ok("backup", tmp() + "/f"); want, got = 11, []
    for n, source in enumerate([[tmp() + "/f"], [tmp() + "/a0"], [tmp() + "/g", "--nothing-lost"]]):
        a.lose(); a = Fleet(f"b{n}", *shape(), "--await-restore", "--stock-job", "--archive", f"{tmp()}/a{n}", offset=20 + 20 * n); need(show(a.cli("restore", *source)).returncode == 0, "the restore")
        if n == 0: a.ok("confirm-restore", "--corrections", "--resends"); late = ceil(time.time() + 3, 2); wait_for(a, late + 7)
        say(a.send([event("acme", at=late, value=100)], backfill=True)); got += [invoice(a, t0, t0 + 10)["m"], invoice(a, late, late + 2)["m"]]
        if n == 0: catch_up(a, 1); a.ok("backup", tmp() + "/h"); a.ok("backup", tmp() + "/h"); a.ok("restore", "--check", tmp() + "/h")
        if n == 1: a.ok("backup", tmp() + "/g", "--close")
    return [11, 100, 11, 200, 11, 300], got
run(main)
