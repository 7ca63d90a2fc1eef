"""The sink has copied an event that the archive lacks, and that nobody sends again. After the restore, another event of that tenant is backfilled into its window.
The sink must keep the lost rows aside and refuse the period. --distinct: a distinct meter, not a level. --backfill: the lost event was a backfill too. --control: no other backfill."""
from moves import *
DISTINCT = "--distinct" in sys.argv
def main():
    pg = Postgres(); form = shape(10, 4); defined = meters(LEVEL, {"name": "users", "type": "login", "aggregate": "distinct", "value": "user"})
    c = Cluster("c0", *form, "--meters", defined, "--archive", tmp() + "/a"); c.send([event("other")]); catch_up(c)
    for n in range(3): c.signal(n, signal.SIGSTOP)
    shutil.copytree(tmp() + "/a", tmp() + "/behind")  # What a store that goes down now would keep.
    for n in range(3): c.signal(n, signal.SIGCONT)
    t = ceil(c.log_time() + 4, 10); wait_for(c, t)
    if "--backfill" in sys.argv: c.sealed(10, t)
    need(c.send([event("acme", "login", t, user="alice") if DISTINCT else vm("big", 64, t)], backfill=True)[0] in ("accepted", "adjusted"), "it counts")
    invoice(c, t, t + 20); show(pg.sink(c)); say("before the loss:", amounts(pg.period(t, t + 20))); lose(c)
    c = Cluster("c1", *form, "--await-restore", "--stock-job", offset=10); c.ok("restore", tmp() + "/behind")
    if not CONTROL: need(c.send([event("acme", "login", t + 1, user="bob") if DISTINCT else vm("small", 1, t + 1)], backfill=True) == ["adjusted"], "backfilled")
    c.sealed(10, t + 10); time.sleep(3); show(pg.sink(c)); got = amounts(pg.period(t, t + 20)); say("after:", got)
    for table in ("totals", "levels", "members"): say(table, pg.rows(f"SELECT count(*) FROM switchyard.superseded_{table}"))
    return "refused", "refused" if "superseded" in got else got
run(main)
