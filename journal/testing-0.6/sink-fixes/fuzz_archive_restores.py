"""SEED [--old]: late traffic and backfills of every aggregate, a following sink, and two restores from archives, each with a resend.
Then `period_totals` must give what `usage` does, or refuse. With --old, release 0.5 ($OLD5) runs the first cluster, and its sink runs on beside this one."""
from moves import *
import collections, random, threading
rnd = random.Random(int(sys.argv[1])); OLD = "--old" in sys.argv; TENANTS = ["a", "b", "c"]
def main():
    pg = Postgres(); form = shape(10, 12); sent, live, stop = [], [], threading.Event()
    defined = meters(LEVEL, *[{"name": each, "type": "x", "aggregate": each} for each in ("sum", "max", "latest", "distinct")])
    def follow(c, root="."):
        p = subprocess.Popen([root + "/switchyard", "sink", "postgres", "--database", pg.url, "--interval", "1s", "--dir", c.dir]); atexit.register(p.kill); return p
    def load():
        while not stop.wait(.1):
            at = time.time() - rnd.choice([1, 1, 5, 9, 9, rnd.uniform(1, 50)]); who = rnd.choice(TENANTS)
            for c in live[:] if at > t else []:
                e = vm(rnd.choice("pq"), rnd.randrange(4), at, who) if rnd.random() < .2 else event(who, "x", at, value=rnd.randrange(1, 999))
                sent.append(e); c.call("/v1/events?backfill=true", [e], timeout=2)
    c = Cluster("c0", *form, "--meters", defined, "--archive", tmp() + "/a0", root=os.environ["OLD5"] if OLD else "."); t = ceil(c.log_time(), 10)
    threading.Thread(target=load, daemon=True).start()
    for n in (1, 2):
        live.append(c); sinks = []
        if OLD and n == 1: sinks.append(follow(c, os.environ["OLD5"])); time.sleep(25)
        sinks.append(follow(c)); time.sleep(45 if n == 1 else rnd.uniform(8, 25))
        say("sinks' exits:", [p.poll() for p in sinks]); lose(c); live.clear(); [p.kill() for p in sinks]
        c = Cluster(f"c{n}", *form, "--await-restore", "--stock-job", "--archive", tmp() + f"/a{n}", offset=10 * n); show(c.ok("restore", tmp() + f"/a{n - 1}"))
        if rnd.random() < .5: show(pg.sink(c))
        say(collections.Counter(c.send(sent[:], backfill=True)))
    stop.set(); end = ceil(c.log_time(), 10); invoice(c, t, end, "a"); show(pg.sink(c))
    for who in TENANTS: need(invoice(c, t, end, who)["sum"] == sum(e["data"]["value"] for e in sent if e["subject"] == who and e["type"] == "x"), "the cluster is exact")
    def compare():
        seen = collections.Counter()
        for a, b in [(s, s + size) for size in (2, 10) for s in range(t, end, size)] + [(t + 2, end - 2)]:
            for who in TENANTS:
                got, want = amounts(pg.rows(f"SELECT * FROM switchyard.period_totals('{iso(a)}', '{iso(b)}', '{who}')")), invoice(c, a, b, who)
                kind = "refused: " + got[-25:] if isinstance(got, str) else "right" if got == want else "wrong"; seen[kind if "Z as " not in kind else kind.split("Z ")[1]] += 1
                if kind == "wrong": say(iso(a), b - a, who, got, want)
        say(dict(seen)); return seen
    first = compare()
    for table in ("windows", "totals", "adjustments", "levels", "members"):
        say(table, pg.rows(f"SELECT replaced_by, count(*), min(window_start), max(window_start) FROM switchyard.superseded_{table} GROUP BY 1"))
        subprocess.run([pg.bin + "/psql", pg.url, "-Xqc", f"DELETE FROM switchyard.superseded_{table}"], check=True)
    show(pg.sink(c)); second = compare()
    return (0, ["right"]), (first["wrong"], list(second))
run(main)
