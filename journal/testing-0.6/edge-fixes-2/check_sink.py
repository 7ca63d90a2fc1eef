"""Logins without an sslmode; 0.5.0's schema taken over by this sink, read by a role with 0.5.0's grants; pauses and kills under queries."""
from edges import *
import random, threading
def body(rig):
    old = os.environ["OLD5"] + "/switchyard"; pg = Postgres(rig); folder = rig.tmp + "/cluster"; bad = []
    env = {**os.environ, "SWITCHYARD_JAVA_OPTS": "-Xmx384m", "PGPASSWORD": "sample"}
    cli = lambda *a, exe=old: subprocess.run([exe, *a, "--dir", folder], env=env, capture_output=True, text=True, timeout=120)
    rig.undo.append(lambda: cli("down")); cli("up", "--port", str(PORT), *FAST).check_returncode(); cli("down")
    c = Cluster(rig); t = int(time.time()) // 10 * 10; c.send([event("acme") for _ in range(7)], "?backfill=true"); c.await_sealed(10, t + 10)
    pg.psql("create role scram superuser login password 'sample'; create role plain superuser login password 'sample'; create role trusted superuser login; set password_encryption=md5; create role legacy superuser login password 'sample'")
    hba = open(pg.dir + "/pg_hba.conf").read()
    open(pg.dir + "/pg_hba.conf", "w").write("host all scram all scram-sha-256\nhost all plain all password\nhost all legacy all md5\n" + hba); pg.psql("select pg_reload_conf()")
    for user in ("scram", "legacy", "trusted", "plain"):
        for exe in (old, "./switchyard"):
            d = cli("sink", "postgres", "--once", "--schema", user, "--database", f"postgresql://{user}@[::ffff:127.0.0.1]:{pg.port}/postgres", exe=exe)
            say(user, "old" if exe == old else "new", d.returncode, d.stderr[-300:] if d.returncode else "")
    say("old sink", cli("sink", "postgres", "--once", "--database", pg.url).returncode)
    pg.psql("create role reader; grant usage on schema switchyard to reader; grant select on all tables in schema switchyard to reader; create view mine as select * from switchyard.adjusted_totals")
    span = f"window_s = 10 and window_start >= '{iso(t)}' and window_start < '{iso(t + 20)}'"
    queries = {"view": f"set role reader; select sum(count) from switchyard.adjusted_totals where {span}", "mine": f"select sum(count) from mine where {span}",
               "period": f"set role reader; select sum(count) from switchyard.period_totals('{iso(t)}', '{iso(t + 20)}')"}
    seen, stop = {}, []
    def ask():
        while not stop:
            for name, q in queries.items():
                d = pg.psql(q); key = name, (d.stdout + d.stderr).strip()[:170]; seen[key] = seen.get(key, 0) + 1
            time.sleep(.05)
    threading.Thread(target=ask, daemon=True).start(); n = 7
    for i in range(4):
        for _ in range(9): c.send([event("acme")], "?backfill=true"); n += 1; time.sleep(2 + i % 2)
        s = c.start("sink", "sink", "postgres", "--database", pg.url)
        until(lambda: pg.psql("select 1 from switchyard.missed where reason = 'uncopied'").stdout, 40, "uncopied", .02)
        time.sleep(i % 2 * 4); s.kill(); s.wait(); say(pg.psql("select * from switchyard.missed where since > '-infinity'").stdout)
    c.await_sealed(10, time.time()); c.must("sink", "postgres", "--once", "--database", pg.url); stop.append(1); say(seen)
    commands = [["status"], ["changes"], ["export", "--from", iso(t), "--to", iso(t + 20)], ["export", "--window", "10s", "--from", iso(t), "--to", iso(t + 20)], ["late"], ["trail"]]
    for stage in ("before", "after"):
        for a in commands: d = cli(*a); say(stage, "finalize, 0.5.0's", a[:2], d.returncode, d.stderr[-120:])
        if stage == "before": say(c.must("upgrade", "status"), c.cli("upgrade", "finalize")); time.sleep(15)
    got = in_view(pg, "acme", 10)[0], sorted({v for name, v in seen if not (name == "period" and "not wholly copied" in v)})  # That is so until the first whole pass.
    return got != (n, ["7"]), f"expected: {(n, ['7'])}; got: {got}"
main(body)
