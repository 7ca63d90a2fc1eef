"""fuzz_send.py SEED SECONDS: `send` of files and pipes, run again until it has every verdict, while nodes and the command itself are
killed and paused, and the cluster grows. Files repeat identities with other amounts. The export must equal the verdicts, with the first
amount of each identity; after `late bill` it must equal the files. The control has no faults."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
import collections, gzip, random, threading
SEED, SECONDS = ([int(a) for a in sys.argv[1:] if a.isdigit()] + [1, 120])[:2]
def body(rig):
    c = Cluster(rig, "--windows", "2s,10s", "--lateness", "20s", "--grace", "1s", heap="512m")
    start = time.time(); end = start + SECONDS
    counted, whole, wrong, stats = {}, {}, [], collections.Counter()
    def add(table, e): n, s = table.get(e["subject"], (0, 0)); table[e["subject"]] = n + 1, s + e["data"]["value"]
    def sender(k):
        r = random.Random(SEED * 10 + k); n = 0
        while time.time() < end:
            n += 1; now = time.time(); form = r.choice(["lines", "gzip", "array", "pipe"]); backfill = r.random() < .4
            events, firsts = [], {}
            for line in range(1, r.choice([50, 5000, 30000])):
                dice = r.random()
                if dice < .002: e = {"id": "no other field"}
                elif dice < .15 and events and "data" in (old := events[-r.randint(1, min(len(events), r.choice([3, 3000, 30000])))]):
                    e = {**old, "data": {"value": r.randrange(10**9)}}
                else: e = firsts[line] = event(f"{k}-{n}-{r.randrange(30)}", at=now - r.uniform(-3, 22), value=r.randrange(10**9))
                events.append(e)
            lines = [json.dumps(e) for e in events]
            text = ("[" + ",\n".join(lines) + "]" if form == "array" else "\r\n".join(lines)).encode()
            path = f"{rig.tmp}/in{k}"; open(path, "wb").write(gzip.compress(text, 1) if form == "gzip" else text)
            while True:
                if time.time() > end + 150: stats["unfinished"] += 1; return
                p = subprocess.Popen(["./switchyard", "send", "-" if form == "pipe" else path, "--json", "--show", "1000000", "--url", ",".join(c.urls),
                                      "--patience", r.choice(["1s", "4s", "60s"])] + ["--backfill"] * backfill,
                                     stdin=open(path), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, env=c.env(SWITCHYARD_TOKEN=c.token))
                try: out = json.loads(p.communicate(timeout=r.uniform(1.5, 4) if r.random() < .15 else 200)[0])
                except subprocess.TimeoutExpired: p.kill(); p.wait(); stats["killed"] += 1; continue
                stats[f"exit {p.returncode}" + ("" if "accepted" in out else " unconnected")] += 1
                stats["retried"] += out.get("retried", 0)
                if "accepted" in out and p.returncode != 3: break
            refused = {each["line"]: each for each in out["refusals"]}
            if sum(out[key] for key in ("accepted", "duplicate", "adjusted", "refused")) != len(events) or p.returncode != bool(refused): wrong.append(("tally", k, n))
            if {l for l, each in refused.items() if each["reason"] == "invalid"} != {l for l, e in enumerate(events, 1) if "data" not in e}: wrong.append(("lines", k, n))
            stats["may have counted"] += sum("may have" in each["detail"] for each in refused.values())
            for line, e in firsts.items():
                add(whole, e)
                if line not in refused: add(counted, e)
            stats["events"] += len(events); stats["refused"] += len(refused)
        stats["senders done"] += 1
    threads = [threading.Thread(target=sender, args=(k,), daemon=True) for k in range(3)]
    for t in threads: t.start()
    r = random.Random(SEED); nodes = 3
    while time.time() < end and not CONTROL:
        time.sleep(r.uniform(2, 6))
        if SEED % 2 == 0 and nodes == 3 and time.time() > start + SECONDS / 3: nodes = 6; c.cli("up", "--nodes", "6"); continue
        victims = r.sample(range(nodes), r.choice([1, 1, 1, 2, nodes])); kill = r.random() < .5
        for v in victims: c.signal(v, signal.SIGKILL if kill else signal.SIGSTOP)
        time.sleep(r.uniform(.5, 7)); stats["kills" if kill else "pauses"] += 1
        if kill: c.must("up")
        else:
            for v in victims: c.signal(v, signal.SIGCONT)
    for t in threads: t.join()
    say(dict(stats))
    if stats["senders done"] != 3: raise Harness("a sender did not finish")
    last = time.time() + 4; c.await_sealed(10, last)
    def compare(what, expected):
        rows = c.must("export", "--from", iso(start // 10 * 10 - 30), "--to", iso(last // 10 * 10 + 10), "--format", "jsonl", "--wait", "60s")
        got = {row["tenant"]: (row["count"], int(row["sum"])) for row in map(json.loads, rows.splitlines())}
        wrong.extend((what, t, expected.get(t), got.get(t)) for t in sorted({*got, *expected}) if got.get(t) != expected.get(t))
    compare("verdicts", counted)
    say(c.cli("late", "bill").stdout.strip()); compare("files", whole)
    say(collections.Counter(each[0] for each in wrong))
    return wrong, f"expected: no difference in {len(whole)} tenants; got: {len(wrong)} {wrong[:5]}"
main(body)
