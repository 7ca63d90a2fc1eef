"""A patch adds a level, and a machine starts, on time, in the same small window. Once the log of that window is gone, another start in it is backfilled.
Every later invoice then waits for a search that cannot run. In the control the first machine starts in a later window."""
from kit import *
def main():
    c = Cluster("c", "--windows", "20s", "--lateness", "4s", "--grace", "1s", "--max-future", "60s"); c.ok("retention", "--log", "1s")
    until(lambda: c.log_time() % 20 < 6, 60, "a new window"); t = c.log_time() // 20 * 20; c.ok("patch", "v1", "--meters", meters(LEVEL)); need(c.log_time() < t + 18, "the patch is quick")
    need(c.send([vm("a", 1, t + 18 + 20 * CONTROL)]) == ["accepted"], "the first start"); billed(c, t, t + 20)
    def gone():
        c.send([event("acme", pad=os.urandom(8000).hex()) for n in range(16)])
        status, reply = c.call(f"/v1/tenants/acme/events?from={iso(t)}&to={iso(t + 20)}")
        return status == 410 and secs(reply["detail"].split()[-2]) > t + 60 + 10  # That time allows for --max-future.
    until(gone, 150, "the log goes", 1)
    need(c.send([vm("b", 8, t + 19)], backfill=True) == ["adjusted"], "the backfill"); c.sealed(20, t + 40)
    rows = export(c, t + 40, t + 60, "--wait", "30s"); say(rows if isinstance(rows, str) else "", usage(c, t + 40, t + 60), c.status()["warnings"], "another tenant:", usage(c, t + 40, t + 60, "other")[0])
    if "abandon" in sys.argv: done = c.cli("restate", "--from", iso(t), "--to", iso(t + 20), "--abandon"); say(done.returncode, done.stdout, done.stderr, str(export(c, t + 40, t + 60))[:500])
    return 180, "a refusal" if isinstance(rows, str) else value(rows)
run(main)
