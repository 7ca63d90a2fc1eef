"""Rounds of bulky late events, bills, kills and wipes. The list must hold just the unbilled ones, with none dropped. SEED [mixed]"""
from machines import *
import random, collections
def main():
    r = random.Random(int(sys.argv[1])); mixed = "mixed" in sys.argv; old = os.environ["OLD5"]; bad = []
    with Cluster(*FAST, root=old if mixed else ".") as c:
        c.root = "."
        if mixed:
            for n in (1, 2, 3): c.stop(n); c.start(n); c.settle()
        at = int(time.time()) // 10 * 10 - 600; open_ = collections.defaultdict(set); total = collections.Counter()
        def listed():
            ids, after, dropped = set(), "", 0
            while True:
                page = until(lambda: (lambda x: x[0] == 200 and not x[1].get("missing_nodes") and x[1])(c.ask("/v1/late-events?limit=1000" + after, timeout=30)), 60, "a page")
                ids |= {e.get("id") or e["event"]["id"] for e in page["events"]}; dropped = max(dropped, page["dropped"])
                if not page.get("next"): return ids, dropped
                after = "&after=" + page["next"]
        end = time.time() + 200
        while time.time() < end:
            for t in r.sample("abcd", 2):
                for _ in range(r.randint(2, 6)):
                    es = [event(t, at=at, text="x" * 50_000) for _ in range(50)]
                    until(lambda: c.verdicts(es) == ["refused"] * 50, 60, "refusals"); open_[t] |= {e["id"] for e in es}; total[t] += 50
            n = r.randint(1, 3); fault = r.choice(["away", "kill", "wipe", "all", "stop"])
            if fault == "away": c.kill(n)
            t = r.choice([None, None, *"abcd"]); d = c.cli("late", "bill", *(["--tenant", t] if t else []))
            if d.returncode: bad.append(("bill", d.returncode)); say(d.stdout, d.stderr)
            for each in [t] if t else "abcd": open_[each].clear()
            time.sleep(r.choice([0, 2, 3]))
            for m in (1, 2, 3) if fault == "all" else (n,):
                {"wipe": c.wipe, "stop": c.stop}.get(fault, c.kill)(m)
                if mixed: c.roots[m] = r.choice([old, "."])
            for m in (1, 2, 3): c.start(m)
            c.settle(); ids, dropped = listed(); want = set().union(*open_.values())
            say(fault, n, t, {k: v == old for k, v in c.roots.items()}, "listed", len(ids), "missing", len(want - ids), "extra", len(ids - want), "dropped", dropped)
            if ids != want or dropped: bad.append((len(want - ids), len(ids - want), dropped))
        c.cli("late", "bill")
        got = {t: sum(x["count"] for x in until(lambda: c.ask(f"/v1/usage?tenant={t}&from={iso(at)}&to={iso(at + 10)}")[1].get("adjusted_totals"), 60, "usage")) for t in total}
        return ([], dict(total)), (bad, got)
run(main)
