"""A candidate fails on one event, and is rolled back. Its window stays pending, and later ones seal. `export` gives a later period, and `sink --once`
exits 0, but `period_totals` refuses it. The control sends no such event."""
from moves import *
def main():
    pg = Postgres(); c = Cluster("c", *shape())
    c.ok("deploy", "v2", "--jar", jar('if (e.meter().equals("odd")) throw new IllegalStateException("a bug"); m.addAsSent();'))
    show(c.ok("ramp", "set", "v2", "100")); wait_for(c, ceil(c.log_time() + 6, 10))
    stuck = c.log_time(); need(c.send([event("other", "m" if CONTROL else "odd", stuck)]) == ["accepted"], "accepted")
    show(c.ok("rollback")); t = ceil(c.log_time() + 8, 10); wait_for(c, t)
    need(c.send([event("acme", at=c.log_time(), value=7)]) == ["accepted"], "accepted"); c.sealed(10, t); time.sleep(3)
    need(CONTROL or c.window(10, stuck)[1]["status"] == "pending", "the old window is stuck")
    exported = amounts(export(c, t, t + 10)); need(exported == {"m": 7}, f"export: {exported}")
    say("standing:", c.call(f"/v1/invoice-standing?from={iso(t)}&to={iso(t + 10)}"))
    show(pg.sink(c))
    return exported, amounts(pg.period(t, t + 10))
run(main)
