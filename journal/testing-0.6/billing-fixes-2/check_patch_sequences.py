#!/usr/bin/env python3
"""Random events, backfills, plain patches, recomputes and kills on a sharded ledger. Each window's sum, peak and distinct count must fit a model.
With --guarded the patched version is a candidate under a wide tolerance. With --split the logs split on the way."""
from books import *
import random
def main():
    seed = int(os.environ.get("SEED", time.time())); rnd = random.Random(seed); say("seed", seed)
    job = jar('m.add(e.value().multiply(p)); m.add(P, e.value().multiply(p)); m.addDistinct(U, e.value().intValue() % p.intValue());',
        'static final Meter P = Meter.max("peak"), U = Meter.distinct("u"); BigDecimal p; public void configure(Map<String,String> s) { p = new BigDecimal(s.getOrDefault("price", "20")); }')
    c = Cluster("c", "--windows", "4s,24s", "--lateness", "4s", "--grace", "1s", "--jar", job, *(["--logs", "2"] if "--split" in sys.argv else ["--logs", "4", "--spread", "2"]), "--partitions", "16", "--ledger-shards", "2")
    tenants, version, price = list("abcd"), "v1", 20
    if "--guarded" in sys.argv:
        c.ok("deploy", "v2", "--jar", job); ramped(c, tenants, "--tolerance", "99", "--expect-diff", "u"); version = "v2"
    first = next_window(c, 24); wait_for(c, first + 8); books = {}
    def is_sealed(w): return bool(until(lambda: (lambda r: r[0] in (200, 202) and r[1])(c.window(*w)), 40, "a read").get("sealed"))
    def add(backfill):
        now = c.log_time()
        events = [event(rnd.choice(tenants), at=rnd.randint(max(first, now - 25), now - 6) if backfill else now, value=rnd.randint(1, 999)) for _ in range(4)]
        sent(c, events, "adjusted" if backfill else "accepted", backfill=True)
        for e in events:
            for size in 4, 24:
                for branch in books.setdefault((size, secs(e["time"]) // size * size), [[]]): branch.append((e["subject"], e["data"]["value"], price))
    split = "--split" in sys.argv
    while c.log_time() < first + 130:
        add(False); add(True); time.sleep(2.5)
        step = rnd.choice(["plain"] * 4 + ["recompute"] * 3 + ["kill"]); say(step)
        if step == "kill":
            c.signal(rnd.randrange(3), signal.SIGKILL); time.sleep(1); c.ok("up"); time.sleep(3); continue
        price = rnd.randint(2, 20)
        before = [w for w in books if w[1] > time.time() - 70 and not is_sealed(w)]
        c.ok("patch", version, "--set", f"price={price}", *["--recompute"] * (step == "recompute"))
        for w in before * (step == "recompute"):
            books[w] = [[(t, v, price) for t, v, _ in books[w][0]]] + books[w] * is_sealed(w)
        if split and step == "recompute" and c.log_time() > first + 30 and c.log_time() % 24 in range(9, 21):
            split = False; shown(c, "up", "--nodes", "4"); time.sleep(2)
    wrong = []
    for (size, start), branches in sorted(books.items()):
        got = {}
        for t in tenants:
            reply = until(lambda: (lambda r: r[0] == 200 and r[1].get("sealed") and r[1])(c.call(f"/v1/tenants/{t}/usage?window={size}s&from={iso(start)}&to={iso(start + size)}")), 90, "an invoice")
            got |= {(t, r["meter"]): (r["count"], int(r.get("value") or r["sum"])) for r in reply["adjusted_totals"]}
        def rows(branch):
            out = {}
            for t in {e[0] for e in branch}:
                own = [(v, p) for who, v, p in branch if who == t]; n = len(own)
                out |= {(t, "m"): (n, sum(v * p for v, p in own)), (t, "peak"): (n, max(v * p for v, p in own)), (t, "u"): (n, len({v % p for v, p in own}))}
            return out
        if got not in map(rows, branches): wrong.append((size, iso(start))); say(size, iso(start), sorted(got.items()), sorted(rows(branches[0]).items()), branches[0])
    say(len(books), "windows,", sum(len(b) > 1 for b in books.values()), "with two right answers;", ramp(c).get("phase"))
    if wrong: trail(c)
    return [], wrong
run(main)
