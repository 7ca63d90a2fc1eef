"""Late events, some first sent with an unset time and some sent twice, while nodes are killed and the cluster grows. Some are backfilled by HTTP or `send`,
and `late bill` is killed now and then. No confirmed backfill may be listed, every other refusal must be, and in the end each counts once. Arguments: seed, rounds."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from pooler import *
import random, threading
def body(rig):
    r = random.Random(int(sys.argv[1])); c = Cluster(rig, *FAST, "--spread", "2", heap="300m"); t0 = int(time.time()); every = {}; open_ = set(); done = set(); bad = 0; unset = []
    def post(events, query=""):
        for _ in range(200):
            status, reply = c.call("/v1/events" + query, events, node=r.randrange(3), timeout=20)
            if status in (200, 422): return reply["results"]
            time.sleep(.3)
        raise Harness(f"no verdict: {status} {str(reply)[:200]}")
    def listed():
        found = {}; after = ""
        while True:
            page = until(lambda: (lambda x: x[0] == 200 and not x[1].get("missing_nodes") and x[1])(c.call("/v1/late-events?limit=3000" + after, node=r.randrange(3))), 90, "the list")
            for x in page["events"]: x = x.get("event", x); found[x["id"]] = x["time"]
            if not page.get("next"): return found
            after = "&after=" + page["next"]
    def fault(what, n):
        if what == "grow": c.cli("up", "--nodes", "6"); until(lambda: "in 6 logs" in c.must("status"), 120, "the split", 3)
        if what == "kill": c.signal(n, 9); time.sleep(1); c.cli("up")
        if what == "two": c.signal(n, 9); c.signal((n + 1) % 3, 9); time.sleep(1); c.cli("up")
        if what == "pause": c.signal(n, signal.SIGSTOP); time.sleep(6); c.signal(n, signal.SIGCONT)
    for round in range(int(sys.argv[2])):
        what = "grow" if round == 2 else r.choice(["kill", "two", "pause", "pause"]); f = threading.Timer(r.uniform(0, 2), fault, (what, r.randrange(3))); f.start()
        while f.is_alive():
            batch = [event(f"t{r.randrange(50)}", at=time.time() - r.uniform(40, 60), value=r.randrange(1000)) for _ in range(300)]
            post([{**e, "time": "0001-01-01T00:00:00Z"} for e in batch[:30]]); unset, batch = batch[:30], batch[30:] + unset
            for e, v in zip(batch, post(batch)):
                every[e["id"]] = e; (open_ if "too_late" in json.dumps(v) else done).add(e["id"])
            post([{**e, "data": {"value": 10**9}} for e in batch[:20]])
            some = [every[i] for i in r.sample(sorted(open_), min(len(open_), 120))]
            if r.random() < .1: until(lambda: c.cli("send", "-", "--backfill", input="".join(json.dumps(e) + "\n" for e in some)).returncode == 0, 150, "send")
            else: post(some, "?backfill=true")
            for e in some: open_.discard(e["id"]); done.add(e["id"])
            time.sleep(1 if what == "grow" else .2)
        now = listed(); wrong = len(done & now.keys()), len(open_ - now.keys()), sum(now[i][:19] != every[i]["time"][:19] for i in open_ & now.keys()); bad += sum(wrong)
        say(what, len(every), "events; billed but listed, lost, hidden:", wrong, "logs:", c.must("status", "--groups").count("\npartition") if round % 4 == 3 else "")
        if round % 4 == 3:
            bill = c.start("bill", "late", "bill"); time.sleep(r.uniform(2, 4)); c.signal(0, 9); time.sleep(.5); bill.kill(); c.cli("up"); open_ &= listed().keys()
    post(unset); every.update({e["id"]: e for e in unset}); last = c.cli("late", "bill"); say(last.returncode, last.stdout, last.stderr, len(listed()))
    rows = exported(c, t0 // 10 * 10 - 100, int(time.time()) // 10 * 10).values(); got = sum(x[0] for x in rows), sum(x[1] for x in rows); want = len(every), sum(e["data"]["value"] for e in every.values())
    return bad or got != want, f"expected: {want} and a true list; got: {got} and {bad} wrong entries"
main(body)
