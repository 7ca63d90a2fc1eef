"""A backup is restored, and the sink goes on copying. Before `confirm-restore` that cluster is lost too (or, with --move, moved).
The third cluster is confirmed and gives the invoice, but PostgreSQL refuses all history. The control confirms in the second."""
from moves import *
def main():
    pg, s, move = Postgres(), shape(4, 2, 1), "--move" in sys.argv
    a = Cluster("a", *s); at = a.log_time() + 1; t = at // 4 * 4
    need(a.send([event("acme", at=at, value=7)]) == ["accepted"], "accepted"); a.sealed(4, t); a.ok("backup", tmp() + "/1"); lose(a)
    def look(when):
        say(when, pg.rows("SELECT window_s, since, until, reason FROM switchyard.missed WHERE window_s = 4"))
        say(" view:", pg.rows("SELECT window_start, sum FROM switchyard.adjusted_totals WHERE window_s = 4"))
    b = Cluster("b", *s, "--await-restore", "--stock-job", offset=10); b.ok("restore", tmp() + "/1")
    b.ok("confirm-restore", "--resends", *["--corrections"] * CONTROL)
    show(pg.sink(b)); look("second:"); say("status:", b.status().get("warnings"))
    b.ok("backup", tmp() + "/2", *["--close"] * move); time.sleep(2); need(pg.sink(b).returncode == 0, "a pass after the backup"); lose(b)
    c = Cluster("c", *s, "--await-restore", "--stock-job", offset=20); show(c.ok("restore", tmp() + "/2", *["--nothing-lost"] * move))
    say("unconfirmed:", usage(c, t, t + 4)[0])
    c.ok("confirm-restore", "--corrections", "--resends"); need(invoice(c, t, t + 4) == {"m": 7}, "the cluster's invoice")
    show(pg.sink(c)); look("third:")
    return {"m": 7}, amounts(pg.period(t, t + 4))
run(main)
