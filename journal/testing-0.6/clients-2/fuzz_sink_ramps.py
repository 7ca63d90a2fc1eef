"""Every aggregate, with late events, backfills, ramps, recomputes and restatements, while two sinks, nodes and PostgreSQL are killed or paused.
Then `period_totals` is compared with `export`, and with --plain (one build) also with the script's own sums. Arguments: seed, seconds."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from pooler import *
import random, threading, collections
SEED, SECONDS, PLAIN = int(sys.argv[1]), int(sys.argv[2]), "--plain" in sys.argv
def meters(v):
    field = "value" if v == 1 else "other"
    all = [{"name": a, "type": "g", "aggregate": a, "value": field, "by": ["r"], **({"where": {"r": "a"}} if v == 3 else {})} for a in ("sum", "max", "min", "latest", "distinct")]
    return all + (v != 1 or SEED % 2 == 1) * [{"name": "level", "type": "vm", "aggregate": "level", "key": "k", "by": ["r"] if v != 3 else [], **({"expires": "7s"} if v == 2 else {})}]
def truth(events, start, end):
    out = {}; groups = collections.defaultdict(list); keys = collections.defaultdict(list)
    for at, e in events:
        d = e["data"]; dims = json.dumps({"r": d["r"]})
        if e["type"] == "vm": keys[e["subject"], d["k"]].append((at, d["value"], dims))
        if start <= at < end: groups[e["subject"], e["type"], dims].append((at, d["value"]))
    for (t, kind, dims), g in groups.items():
        vs = [(a, v) for a, v in g if v is not None]; n, w = len(g), len(g) - len(vs); only = [v for _, v in vs]
        if kind == "vm": out[t, "level", "level", dims] = (n, 0, w, 0); continue
        for a, v in dict(sum=sum(only), max=max(only, default=None), min=min(only, default=None), latest=max(vs)[1] if vs else None, distinct=len(set(only))).items():
            out[t, a, a, dims] = (n, v if a == "sum" else 0, w, v)
    for (t, _), g in keys.items():
        g = sorted(x for x in g if x[1] is not None)
        for (a, v, dims), nxt in zip(g, g[1:] + [(end,)]):
            s = min(end, nxt[0]) - max(start, a)
            if s > 0 and v: n, _, w, old = out.get((t, "level", "level", dims), (0, 0, 0, 0)); out[t, "level", "level", dims] = (n, 0, w, old + v * s)
    return out
def body(rig):
    for v in (1, 2, 3): json.dump(meters(v), open(f"{rig.tmp}/m{v}.json", "w"))
    c = Cluster(rig, "--windows", "2s,10s,30s" if SEED % 2 else "2s,10s", "--lateness", "6s", "--grace", "1s", "--meters", rig.tmp + "/m1.json", *(["--ledger-shards", "3"] if SEED % 3 == 0 else []))
    pg = Postgres(rig, settings=["synchronous_commit=off"] * (SEED % 2)); pool = Pooler(rig, pg); big = 30 if SEED % 2 else 10
    t0 = int(time.time()); end = t0 + SECONDS; sent = []
    sinks = [c.start(f"sink{i}", "sink", "postgres", "--database", url, "--interval", "300ms") for i, url in enumerate((pg.url, pool.url))]
    def load():
        r = random.Random(SEED)
        while time.time() < end:
            batch = []
            for _ in range(r.randint(1, 6)):
                at = Decimal(int((time.time() - r.choice([0, 0, r.uniform(0, 6), r.uniform(0, 6), r.uniform(0, 100)])) * 10**6)) / 10**6
                e = event(r.choice(["a", "b", 'c"\n\\.\n', "d,é", f"t{r.randrange(40)}"]), r.choice(["g", "g", "vm"]), value=r.choice([None, 0, 1, 2, 3, 5, 8]), other=r.randrange(5), r=r.choice("ab"), k=r.randrange(3))
                e["time"] = iso(int(at))[:-1] + f"{at % 1:.6f}"[1:] + "Z"; batch.append((at, e))
            for _ in range(200):
                if c.call("/v1/events?backfill=true", [e for _, e in batch], node=r.randrange(3), timeout=5)[0] == 200: break
                time.sleep(.2)
            else: say("never sent")
            sent.extend(batch); time.sleep(r.choice([.05, .1, 1]))
    def operate():
        r = random.Random(SEED + 1)
        time.sleep(15); c.cli("deploy", "v2", "--meters", rig.tmp + "/m2.json", "--set", "scale=3"); c.cli("deploy", "v3", "--meters", rig.tmp + "/m3.json")
        while time.time() < end:
            a = r.randint(t0 - 10, int(time.time()) - 20) // big * big; v = r.choice(["v1", "v2", "v3"])
            args = r.choice([["ramp", "set", "v2", r.choice(["50", "100"]), "--by", "buckets", "--end-levels"], ["rollback", *r.choice([[], ["--recompute"]])], ["patch", r.choice(["v1", "v2"]), "--meters", f"{rig.tmp}/m{r.randint(1, 3)}.json", "--set", f"scale={r.randint(1, 4)}", *r.choice([[], ["--recompute"], ["--recompute"]])],
                             *[["restate", "--from", iso(a), "--to", iso(a + big), "--with", v, "--end-levels", *r.choice([[], ["--tenant", "a"]])]] * 3])
            for _ in range(5):
                done = c.cli(*args)
                if done.returncode != 3: break
            say(*args, "->", done.returncode, done.stderr[:120] * bool(done.returncode)); time.sleep(r.uniform(1, 5))
    threads = [threading.Thread(target=f) for f in [load] + [operate] * (not PLAIN)]; [t.start() for t in threads]
    r = random.Random(SEED + 2)
    while time.time() < end:
        time.sleep(r.uniform(2, 7)); what = r.choice(["node", "pause", "sink", "sinkpause", "sinkpause", "pg"]); i = r.randrange(2); n = r.randrange(3)
        if what == "node": c.signal(n, signal.SIGKILL); time.sleep(2); c.cli("up")
        if what == "pause": c.signal(n, signal.SIGSTOP); time.sleep(4); c.signal(n, signal.SIGCONT)
        if what == "sink": sinks[i].kill(); sinks[i].wait()
        if what == "sinkpause": sinks[i].send_signal(signal.SIGSTOP); time.sleep(r.uniform(1, 12)); sinks[i].send_signal(signal.SIGCONT)
        if what == "pg": pg.stop(); pg.start()
        for i, url in enumerate((pg.url, pool.url)):
            if sinks[i].poll() is not None:
                if sinks[i].returncode != -9: say("SINK ENDED", i, sinks[i].returncode, rig.log(f"sink{i}")[-500:])
                sinks[i] = c.start(f"sink{i}", "sink", "postgres", "--database", url, "--interval", "300ms")
    [t.join() for t in threads]; last = end // big * big + big; c.await_sealed(big, last - 1)
    for _ in range(8):
        done = c.cli("sink", "postgres", "--database", pool.url, "--once"); say("once", done.returncode, done.stderr[-300:])
        if not done.returncode: break
        time.sleep(5)
    say("missed", pg.rows("select * from switchyard.missed")); bad = 0; first = (t0 - 120) // big * big
    for a, b in [(first, last)] + [sorted(r.sample(range(first, last + 1, 2), 2)) for _ in range(6)] + [(x + 2, x + 18) for x in range(t0 // 10 * 10 - 10, last - 10, 10)]:
        try:
            e = exported(c, a, b); found = {"postgres": differences(e, in_postgres(pg, a, b)), "truth": differences(e, truth(sent, a, b)) if PLAIN else {}}
        except Harness as x: say(iso(a), iso(b), x); continue
        for name, d in found.items():
            if d: bad += 1; say(name, iso(a), iso(b), len(d), "of", len(e), list(d.items())[:4])
    if bad and os.environ.get("HOLD"): say("holding", rig.tmp); time.sleep(int(os.environ["HOLD"]))
    return bad, f"expected: no difference; got: {bad} periods differ, {len(sent)} events"
main(body)
