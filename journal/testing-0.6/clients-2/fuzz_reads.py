"""Megabytes of wide rows of every aggregate are restated and backfilled again and again, while nodes are killed. After each step, `export` (whole, by
tenant, as CSV and by window), both forms of `usage`, `events` and `period_totals` are compared with a model. Arguments: seed, steps."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from pooler import *
import random, collections, csv, io, threading
SEED, STEPS = int(sys.argv[1]), int(sys.argv[2]); KINDS = ("sum", "max", "min", "latest", "distinct")
def meters(v): return [{"name": a, "type": "g", "aggregate": a, "value": "value" if v == 1 else "other", "by": ["r"] if v != 4 else ["w"], **({"where": {"w": "a"}} if v == 3 else {})} for a in KINDS]
def truth(events, build, start, end, only=None):
    out = {}; groups = collections.defaultdict(list)
    for at, e in events:
        t, d = e["subject"], e["data"]; v = build.get((t, at // 10 * 10), 1)
        if start <= at < end and only in (None, t) and (v != 3 or d["w"] == "a"): groups[t, json.dumps({"w": d["w"]} if v == 4 else {"r": d["r"]})].append((at, d["value" if v == 1 else "other"]))
    for (t, dims), g in groups.items():
        vs = [x for x in g if x[1] is not None]; all = [v for _, v in vs]
        for a, v in zip(KINDS, (sum(all), max(all, default=None), min(all, default=None), max(vs)[1] if vs else None, len(set(all)))): out[t, a, a, dims] = (len(g), v if a == "sum" else 0, len(g) - len(vs), v)
    return out
def body(rig):
    r = random.Random(SEED); tenants = ["big"] * 30 + [f"t{i}" for i in range(10)]
    for v in (1, 2, 3, 4): json.dump(meters(v), open(f"{rig.tmp}/m{v}.json", "w"))
    c = Cluster(rig, *FAST, "--meters", rig.tmp + "/m1.json", "--retain-log", "1h", *["--ledger-shards", "3"] * (SEED % 2)); pg = Postgres(rig, settings=["fsync=off", "jit=off"])
    events = []; build = {}; a0 = int(time.time()) // 10 * 10; b0 = a0 + 30; bad = checked = 0
    def send(n):
        batch = [(at, event(r.choice(tenants), "g", at, value=r.choice([None, *range(-3, 9)]), other=r.choice([None, *range(5)]), w=r.choice("ab"), r="x" * 900 + str(r.randrange(400)))) for at in (r.randrange(a0, b0) for _ in range(n))]
        for i in range(0, n, 500): c.send([e for _, e in batch[i:i + 500]], "?backfill=true")
        events.extend(batch)
    send(1500)
    for v in (2, 3, 4): c.must("deploy", f"v{v}", "--meters", f"{rig.tmp}/m{v}.json")
    c.await_sealed(10, b0 - 1)
    def usage(path): return keyed({**row, "tenant": "big"} for row in until(lambda: (lambda x: x[0] == 200 and x[1] or say(str(x)[:200]))(c.call(path, node=r.randrange(3))), 30, path, 2)["adjusted_totals"])
    for step in range(STEPS):
        if step % 2: send(r.choice([30, 600]))
        else:
            a = r.randrange(a0, b0, 10); b = r.randrange(a + 10, b0 + 1, 10); v = r.randint(1, 4); t = r.choice([None, "big"])
            until(lambda: c.cli("restate", "--from", iso(a), "--to", iso(b), "--with", f"v{v}", *["--tenant", t] * bool(t)).returncode == 0, 120, "restate")
            build.update({(each, w): v for each in ([t] if t else tenants) for w in range(a, b, 10)})
        a, b = r.choice([a0, a0 + 2, a0 + 6]), r.choice([b0, b0 - 4]); span = ["--from", iso(a), "--to", iso(b)]; want = truth(events, build, a, b); own = truth(events, build, a, b, "big")
        def by_window():
            total = collections.Counter()
            for line in c.must("export", *span, "--window", "2s", "--format", "jsonl").splitlines():
                (k, v), = keyed([json.loads(line)]).items(); total[k] += v[0] * 10**9 + v[1]
            return {k: v for k, v in total.items() if v}
        def as_csv(): return keyed({**x, "count": int(x["count"]), "without_value": int(x["without_value"]), "value": x["value"] or None, "dimensions": json.loads(x["dimensions"])} for x in csv.DictReader(io.StringIO(c.must("export", *span, "--tenant", "big", env={"SWITCHYARD_JAVA_OPTS": "-Xmx48m"}))))
        checks = [("export", want, lambda: exported(c, a, b)), ("usage", own, lambda: usage(f"/v1/usage?tenant=big&from={iso(a)}&to={iso(b)}")), ("windows", own, lambda: usage(f"/v1/usage?tenant=big&window=2s&from={iso(a)}&to={iso(b)}")),
                  r.choice([("csv", own, as_csv), ("by window", {k: v[0] * 10**9 + v[1] for k, v in want.items()}, by_window),
                            ("events", {e["id"]: 1 for at, e in events if a <= at < b and e["subject"] == "big"}, lambda: collections.Counter(json.loads(x)["event"]["id"] for x in c.must("events", *span, "--tenant", "big").splitlines()))]),
                  ("postgres", want, lambda: (c.must("sink", "postgres", "--database", pg.url, "--once"), in_postgres(pg, a, b))[1])]
        r.shuffle(checks); killer = threading.Timer(r.uniform(1, 6), lambda: c.signal(r.randrange(3), signal.SIGKILL)) if step % 3 == 2 else None
        if killer: killer.start()
        for name, right, get in checks:
            try: d = differences(right, get()); checked += 1
            except Harness as x: say(name, str(x)[:250]); continue
            if d: bad += 1; say("WRONG", name, len(d), "of", len(right), str(list(d.items())[:3]).replace("x" * 900, ""))
        if killer: killer.join(); c.cli("up")
        say("step", step, len(want), "rows")
    return bad, f"expected: no difference; got: {bad} of {checked} reads differ"
main(body)
