"""A schema keeps small windows for 20 s. The sink is started again with a --window that keeps them for ever, and then PostgreSQL fails over, behind
PgBouncer, to a standby from just before. The sink takes up the old choice without a word, and deletes them. In the control the standby has the new choice.
A sink that exits counts as right: its next start makes the choice again."""
from moves import *
def main():
    pg = Postgres(); c = Cluster("c", *shape())
    with open(pg.dir + "/pool.ini", "w") as out: out.write(f"[databases]\npostgres = host=127.0.0.1 port={pg.port} user=postgres\n[pgbouncer]\nlisten_addr = 127.0.0.1\nlisten_port = {PORT + 98}\nunix_socket_dir =\nauth_type = any\npool_mode = transaction\nserver_login_retry = 1\nignore_startup_parameters = extra_float_digits\n")
    pool = subprocess.Popen(["/usr/sbin/pgbouncer", "-q", *["-u", "postgres"] * (os.getuid() == 0), pg.dir + "/pool.ini"]); atexit.register(pool.kill)
    def standby(): pg.tool("pg_basebackup", "-d", pg.url, "-D", pg.dir + "/standby", "-N", "-c", "fast")
    need(pg.sink(c, "--window", "2s=20s,10s").returncode == 0, "the first sink")
    if not CONTROL: standby()
    log = open(tmp() + "/sink.log", "w")
    sink = subprocess.Popen(["./switchyard", "sink", "postgres", "--database", pg.url.replace(str(pg.port), str(PORT + 98)), "--window", "2s,10s", "--dir", c.dir], stderr=log); atexit.register(sink.kill)
    t = c.log_time() // 2 * 2; need(c.send([event("acme", at=t, value=7)]) == ["accepted"], "accepted"); c.sealed(2, t)
    until(lambda: amounts(pg.period(t, t + 2)) == {"m": 7}, 40, "the sink copies")
    if CONTROL: standby()
    def mark(): return pg.rows("SELECT sealed_before FROM switchyard.sizes WHERE window_s = 2")
    last = mark(); until(lambda: mark() != last, 30, "a pass", .05); time.sleep(.5)  # So that the failover comes between two passes.
    pg.tool("pg_ctl", "-D", pg.dir + "/d", "-m", "immediate", "stop"); shutil.rmtree(pg.dir + "/d"); os.rename(pg.dir + "/standby", pg.dir + "/d")
    pg.tool("pg_ctl", "-D", pg.dir + "/d", "-w", "-l", pg.dir + "/log", "-o", f"-p {pg.port} -h 127.0.0.1 -k '' -F -c jit=off", "start")
    wait_for(c, max(t + 35, c.log_time() + 15)); say("the sink said:", open(log.name).read().strip(), "; its exit:", sink.poll())
    right = "7, or a sink that exits"; got = amounts(pg.period(t, t + 2))
    return right, right if got == {"m": 7} or sink.poll() else got
run(main)
