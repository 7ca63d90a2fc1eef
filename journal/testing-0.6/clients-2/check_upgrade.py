"""Kafka sources of both releases share a group, and `send -` and a sink of 0.5.0 run, while the nodes go from 0.5.0 ($OLD5) to this build one at a
time, and through `finalize`. Then every event must count once, in both releases' `export` and `period_totals`."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from pooler import *
import random, threading
def body(rig):
    new, old = os.getcwd(), os.environ["OLD5"]; r = random.Random(1); k = Kafka(rig); pg = Postgres(rig); m = rig.tmp + "/m.json"
    json.dump([{"name": "vm", "type": "vm", "aggregate": "level", "key": "k", "where": {"tier": "paid"}}, {"name": "m", "type": "m"}, {"name": "m", "type": "p", "aggregate": "max"}], open(m, "w"))
    os.chdir(old); c = Cluster(rig, *FAST, "--meters", m); k.do("create", topic="usage", partitions=4); t0 = int(time.time()); sent = []; stop = []
    kafka = ["source", "kafka", "--brokers", k.address, "--topic", "usage"]; c.send([event("acme", "vm", k=1, tier="paid", value=3)])
    olds = {"source5": c.start("source5", *kafka), "sink5": c.start("sink5", "sink", "postgres", "--database", pg.url), "send5": rig.spawn(["./switchyard", "send", "-", "--dir", c.dir], "send5", stdin=subprocess.PIPE, bufsize=0)}
    os.chdir(new); source = c.start("source6", *kafka); early = c.start("sink6", "sink", "postgres", "--database", pg.url, "--schema", "early")
    def load():
        while not stop:
            batch = [event(f"t{r.randrange(9)}", at=time.time() - r.choice([0, 0, 0, 20]), value=r.randrange(1000)) for _ in range(20)]; k.produce("usage", batch, r.randrange(4)); sent.extend(batch); time.sleep(.2)
            try: olds["send5"].stdin.write(json.dumps(batch[0]).encode() + b"\n")
            except OSError: pass
    thread = threading.Thread(target=load, daemon=True); thread.start(); time.sleep(15)
    for n in range(3): c.signal(n, 9); time.sleep(1); c.must("up"); time.sleep(3)
    say(c.must("upgrade", "finalize")); time.sleep(10); c.signal(0, 9); time.sleep(1); c.must("up"); time.sleep(15); stop.append(1); thread.join(); t1 = int(time.time())
    say("offsets", k.do("committed"), k.do("ends", topic="usage"), c.call("/v1/status")[1].get("warnings"))
    for name, p in {**olds, "source6": source, "sink6": early}.items(): say(name, p.poll(), rig.log(name)[-500:])
    olds["source5"].kill(); until(lambda: k.do("committed") == k.do("ends", topic="usage"), 90, "the source"); say(c.must("late", "bill"))
    a, b = t0 // 10 * 10 - 40, t1 // 10 * 10 + 10; rows = exported(c, a, b); time.sleep(8); bad = []
    def compare(name, get):
        try: d = differences(rows, get()); say(name, "differs in", len(d), list(d.items())[:2]); bad.extend(d)
        except Harness as x: say(name, str(x)[:300])
    compare("sink of 0.5", lambda: in_postgres(pg, a, b)); os.chdir(old); compare("export of 0.5", lambda: exported(c, a, b)); os.chdir(new); olds["sink5"].kill()
    c.must("sink", "postgres", "--database", pg.url, "--once"); compare("migrated", lambda: in_postgres(pg, a, b)); compare("early", lambda: keyed(pg.rows(f"select * from early.period_totals('{iso(a)}', '{iso(b)}')")))
    got = [sum(v[i] for key, v in rows.items() if key[1] == "m") for i in (0, 1)]; want = [len(sent), sum(e["data"]["value"] for e in sent)]
    return got != want or bad, f"expected: {want}; got: {got}, and {len(bad)} rows that differ"
main(body)
