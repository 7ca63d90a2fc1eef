"""Queries `period_totals` and the view all the time, while sinks are killed and paused, PostgreSQL fails over behind PgBouncer to a standby that
lacks commits, --window changes, small windows expire, and the cluster moves or is restored from its archive. Each tenant's answer must be
one that the script's own model had at some time. Arguments: seed, seconds, and any of --expire, --move, --archive."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from pooler import *
import random, threading, collections, re
SEED, SECONDS = int(sys.argv[1]), int(sys.argv[2]); has = lambda flag: "--" + flag in sys.argv
TENANTS = ["a", "b", 'c"\\', "d,é"]
METERS = [{"name": a, "type": "g", "aggregate": a, "by": ["r"]} for a in ("sum", "max", "min", "latest")] + [
    {"name": "distinct", "type": "g", "aggregate": "distinct", "value": "k", "by": ["r"]}, {"name": "level", "type": "vm", "aggregate": "level", "key": "k", "by": ["r"]}]
def truth(steps, start, end):
    scale = {}; events = []
    for s in steps:
        if s[0] == "e": events.append(s[1:])
        else: scale[s[1]] = s[2]
    out = {}; groups = collections.defaultdict(list); keys = collections.defaultdict(list)
    for at, e in events:
        d = e["data"]; dims = '{"r": "%s"}' % d["r"]; v = None if d["value"] is None else d["value"] * scale.get(int(at) // 10 * 10, 1); t = e["subject"]
        if e["type"] == "vm": keys[d["k"]].append((at, v, dims))
        if start <= at < end: groups[e["type"], dims].append((at, v, d["k"]))
    for (kind, dims), g in groups.items():
        vs = [(a, v) for a, v, _ in g if v is not None]; n, w = len(g), len(g) - len(vs); only = [v for _, v in vs]
        if kind == "vm": out[t, "level", "level", dims] = (n, 0, w, 0); continue
        for a, v in dict(sum=sum(only), max=max(only, default=None), min=min(only, default=None), latest=max(vs)[1] if vs else None).items(): out[t, a, a, dims] = (n, v if a == "sum" else 0, w, v)
        out[t, "distinct", "distinct", dims] = (n, 0, 0, len({k for _, _, k in g}))
    for g in keys.values():
        g = sorted(x for x in g if x[1] is not None)
        for (a, v, dims), nxt in zip(g, g[1:] + [(end,)]):
            s = min(end, nxt[0]) - max(start, a)
            if s > 0 and v: n, _, w, old = out.get((t, "level", "level", dims), (0, 0, 0, 0)); out[t, "level", "level", dims] = (n, 0, w, old + v * s)
    return out
def body(rig):
    m = rig.tmp + "/m.json"; json.dump(METERS, open(m, "w")); era = 0
    def found(*more):
        return Cluster(rig, *FAST, "--max-future", "2s", "--meters", m, *["--ledger-shards", "3"] * (SEED % 2), *["--archive", f"{rig.tmp}/archive{era}"] * has("archive"), *more, port=PORT + era % 2 * 20, name=f"c{era}", heap="300m")
    c = found(); c.must("deploy", "v2", "--meters", m, "--set", "scale=10")
    if has("expire"): say(c.must("retention", "--window", "2s=40s"))
    pg = Postgres(rig, settings=["fsync=off", "jit=off"]); pool = Pooler(rig, pg)
    t0 = int(time.time()); end = t0 + SECONDS; steps = {t: [] for t in TENANTS}; answers = []; errors = collections.Counter(); turn = threading.Lock()
    frozen = set(); restated = set(); first = [t0 // 10 * 10 + 10]; window = ["2s,10s"]; stop = []
    def load():
        r = random.Random(SEED)
        while time.time() < end:
          time.sleep(r.choice([.05, .1, .1, 1]))
          with turn:
            now = time.time()
            if r.random() < .025 and now - 22 > first[0]:
                a = r.randint(first[0], int(now) - 22) // 10 * 10; v = r.choice(["v1", "v2", "v2"]); t = r.choice([None, "a", "b"])
                for _ in range(5):
                    done = c.cli("restate", "--from", iso(a), "--to", iso(a + 10), "--with", v, *["--tenant", t] * bool(t))
                    if done.returncode != 3: break
                say("restate", iso(a), v, t, done.returncode, done.stderr[:200] * bool(done.returncode))
                if not done.returncode:
                    restated.add(a)
                    for each in [t] if t else TENANTS: steps[each].append(("r", a, 10 if v == "v2" else 1))
                continue
            at = Decimal(int((now - r.choice([0, 0, 0, r.uniform(0, 6), r.uniform(0, 6), r.uniform(0, 35), r.uniform(0, 100 if r.random() < .2 else 30)])) * 10**6)) / 10**6
            if int(at) // 10 * 10 in frozen: continue
            e = event(r.choice(TENANTS), r.choice(["g", "g", "vm"]), value=r.choice([None, 0, 1, 2, 3, 5, 8]), r=r.choice("ab"), k=r.randrange(4)); e["time"] = iso(int(at))[:-1] + f"{at % 1:.6f}"[1:] + "Z"
            try: c.send([e], "?backfill=true"); steps[e["subject"]].append(("e", at, e))
            except Harness as x: say(x)
    def query():
        r = random.Random(SEED + 5)
        while not stop:
            now = int(time.time()); a = r.choice([r.randint(t0 - 40, now), r.randint(now - 40, now - 6)]) // 2 * 2; kind = r.choice(["small", "large", "mixed", "view"]); t = r.choice([None, *TENANTS])
            b = a + 2 * r.randint(1, 3 if kind == "small" else 20)
            if kind == "large": a = a // 10 * 10; b = a + 10 * r.randint(1, 3)
            sql = f"select * from switchyard.period_totals('{iso(a)}', '{iso(b)}', {f'$q${t}$q$' if t else 'null'})"
            if kind == "view":
                size = r.choice([2, 10]); a = a // size * size; b = a + size; t = None
                sql = (f"select (select json_agg(v) from switchyard.adjusted_totals v where window_s = {size} and window_start >= '{iso(a)}' and window_start < '{iso(b)}') as found from switchyard.sizes"
                       f" where window_s = {size} and copied and kept_from <= '{iso(a)}' and whole_before >= '{iso(b)}'")
            try:
                rows = pg.rows(sql)
                if kind == "view":
                    if not rows: continue
                    rows = [{**x, "value": x["value"] or 0} if x["aggregate"] == "level" else x for x in rows[0]["found"] or []]
                answers.append((time.time(), kind, a, b, t, keyed(rows), {t: len(s) for t, s in steps.items()}))
            except Harness as x: errors[re.sub(r"[\d:+-]+", "", str(x).split("\n")[0])[:170]] += 1
            time.sleep(.03)
    def sink(i): return c.start(f"sink{i}", "sink", "postgres", "--database", pool.url, "--interval", "300ms", "--window", window[0])
    sinks = [sink(0), sink(1)]; threads = [threading.Thread(target=f, daemon=True) for f in (load, query)]; [t.start() for t in threads]
    r = random.Random(SEED + 2); n = 0; moved = time.time()
    while time.time() < end:
        time.sleep(r.uniform(3, 8)); what = r.choice(["node", "kill", "pause", "failover", "failover", "window", "window"]); i = r.randrange(2)
        if (has("move") or has("archive")) and time.time() > moved + 65: what = r.choice([w for w in ("move", "archive") if has(w)])
        if what == "node": c.signal(r.randrange(3), signal.SIGKILL); time.sleep(2); c.cli("up")
        if what == "kill": sinks[i].kill(); sinks[i].wait()
        if what == "pause": sinks[i].send_signal(signal.SIGSTOP); time.sleep(r.uniform(1, 12)); sinks[i].send_signal(signal.SIGCONT)
        if what == "window": window[0] = r.choice(["2s,10s", "2s,10s", "2s=1h,10s", "2s=20s,10s", "2s=20s,10s=40s", "10s", "2s"]); sinks[i].kill(); sinks[i].wait()
        if what == "failover":
            n += 1; standby = f"{rig.tmp}/standby{n}"; os.mkdir(standby, 0o700)
            if pg.user: shutil.chown(standby, **pg.user)
            subprocess.run([pg.bin + "/pg_basebackup", "-d", pg.url, "-D", standby, "-c", "fast", "--no-sync"], check=True, cwd="/", **pg.user)
            time.sleep(r.uniform(0, 6)); pg.stop(); shutil.rmtree(pg.dir, ignore_errors=True); pg.dir = standby; pg.start()
        if what in ("move", "archive"):
          with turn:
            if what == "move": c.must("backup", f"{rig.tmp}/b{era}", "--close"); source = [f"{rig.tmp}/b{era}", "--nothing-lost"]; frozen |= restated
            else:
                mark = iso(time.time() + 3); until(lambda: c.call("/v1/status")[1].get("archived_through", "") > mark, 60, "the archive"); source = [f"{rig.tmp}/archive{era}"]
            say("before the loss", pg.psql("select window_s, whole_before, restatements from switchyard.sizes").stdout.split("\n"))
            [c.signal(x, signal.SIGKILL) for x in range(3)]; [(s.kill(), s.wait()) for s in sinks]; era += 1
            c = found("--await-restore"); sinks = [sink(0), sink(1)]; c.must("restore", *source); first[0] = int(time.time()) // 10 * 10 + 10
            if what == "move": c.must("deploy", "v2", "--meters", m, "--set", "scale=10")
            moved = time.time()
        say(what, window[0])
        for i in range(2):
            if sinks[i].poll() is not None:
                if sinks[i].returncode != -9: say("  sink ended", sinks[i].returncode, rig.log(f"sink{i}").strip().split("\n")[-1][:200])
                sinks[i] = sink(i)
    threads[0].join(); last = int(time.time()) // 10 * 10 + 10; c.await_sealed(10, last - 1); [(s.kill(), s.wait()) for s in sinks]
    c.must("sink", "postgres", "--database", pool.url, "--once", "--window", "2s,10s"); stop.append(1); threads[1].join()
    say("missed", pg.psql("select window_s, since::time, until::time, reason, tenants from switchyard.missed order by 1, 2").stdout); bad = 0
    for table in ("totals", "adjustments", "levels"): say("superseded", table, pg.psql(f"select * from switchyard.superseded_{table} limit 12").stdout)
    for i in range(2): say("sink", i, "".join(line[11:200] + "\n" for line in rig.log(f"sink{i}").splitlines() if "Copying to" not in line))
    for when, kind, a, b, only, got, known in answers:
        for t in [only] if only else TENANTS:
            mine = {k: v for k, v in got.items() if k[0] == t}; s = [x for x in steps[t][:known[t] + 1] if x[1] < b]
            if not any(truth(s[:k], a, b) == mine for k in range(len(s), -1, -1) if k == len(s) or all(x[0] == "r" or late[x[2]["id"]] for x in s[k:])):
                bad += 1
                if bad < 12: say("WRONG at", iso(when), kind, iso(a), iso(b), t, list(differences(truth(s, a, b), mine).items())[:3])
    for a, b in [((t0 - 120) // 10 * 10, last)] + [sorted(r.sample(range(t0 // 10 * 10 - 20, last + 1, step), 2)) for step in (2, 2, 2, 10, 10)]:
        want = {k: v for t in TENANTS for k, v in truth(steps[t], a, b).items()}
        for name, get in (("export", lambda: exported(c, a, b)), ("postgres", lambda: in_postgres(pg, a, b))):
            try: d = differences(want, get())
            except Harness as x: say(name, iso(a), iso(b), str(x)[:170]); continue
            if d: bad += 1; say("WRONG", name, iso(a), iso(b), list(d.items())[:4])
    for text, count in errors.most_common(): say(count, text)
    return bad, f"expected: no wrong answer; got: {bad} in {len(answers)} answers, {sum(map(len, steps.values()))} steps"
late = {}; plain_send = Cluster.send
def noting(self, events, query=""):
    results = plain_send(self, events, query); late[events[0]["id"]] = "accepted" not in json.dumps(results); return results
Cluster.send = noting
main(body)
