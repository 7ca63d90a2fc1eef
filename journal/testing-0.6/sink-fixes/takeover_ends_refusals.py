"""A window seals after the last backup, and a backfill of 1000 is answered `adjusted`. The cluster is lost while its job still works on that backfill
(with --uncopied: while the sink has stored the window, but not yet its adjustments). `period_totals` rightly refuses. After the restore it answers 1.
In the control the sink gets the backfill before the loss."""
from moves import *
UNCOPIED = "--uncopied" in sys.argv
def main():
    pg, cue = Postgres(), tmp() + "/cue"
    job = jar('if (e.meter().equals("late") && new java.io.File("%s").exists()) throw new IllegalStateException("not now"); m.addAsSent();' % cue)
    old = Cluster("old", *shape(), "--jar", job); old.ok("backup", tmp() + "/b"); need(pg.sink(old).returncode == 0, "the sink starts")
    at = old.log_time(); t = at // 10 * 10
    need(old.send([event("acme", at=at)]) == ["accepted"], "accepted"); old.sealed(10, t)
    if not CONTROL and not UNCOPIED: open(cue, "w").close()
    need(old.send([event("acme", "late", at, value=1000)], backfill=True) == ["adjusted"], "adjusted")
    if UNCOPIED and not CONTROL:
        invoice(old, t, t + 10)
        # The lock is what CREATE INDEX takes. It only makes the moment long enough to hit.
        lock = subprocess.Popen([pg.bin + "/psql", pg.url, "-Xq"], stdin=subprocess.PIPE, text=True); atexit.register(lock.kill)
        lock.stdin.write("BEGIN; LOCK switchyard.adjustments IN SHARE MODE;\n"); lock.stdin.flush()
    sink = subprocess.Popen(["./switchyard", "sink", "postgres", "--database", pg.url, "--dir", old.dir], stderr=subprocess.DEVNULL); atexit.register(sink.kill)
    until(lambda: pg.rows("SELECT FROM switchyard.windows WHERE window_s = 10 AND sealed"), 30, "the sink copies"); time.sleep(4)
    lose(old); sink.kill(); sink.wait()
    if UNCOPIED and not CONTROL: lock.communicate()
    say("after the loss:", amounts(pg.period(t, t + 10)))
    new = Cluster("new", *shape(), "--await-restore", "--stock-job", offset=10)
    new.ok("restore", tmp() + "/b"); new.cli("confirm-restore", "--corrections", "--resends")  # Older builds lack it.
    need(pg.sink(new).returncode == 0, "the sink takes over"); got = amounts(pg.period(t, t + 10))
    say("after the restore:", got)
    right = "1001 or a refusal"
    return right, right if "cannot be trusted" in got or got == {"late": 1000, "m": 1} else got
run(main)
