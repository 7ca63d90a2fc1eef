"""Each key has several changes around a patch that adds its level. Each comes before the patch (o), late (l) or by backfill (b).
Bills of several spans are compared with a model. Words: a seed, shards, move, archive, kill, after (the backfills follow the restore)."""
from kit import *
import random
W = set(sys.argv[1:]); L = 10; BY = dict(LEVEL, by=["vm_id"])
def ev(key, amount, ms): return dict(vm(key, amount, 0, f"t{int(key[1:]) % 3}"), time=iso(ms // 1000)[:-1] + f".{ms % 1000:03}Z")
def main():
    rnd = random.Random(sys.argv[1]); shape = ["--windows", f"2s,{L}s", "--lateness", "20s", "--grace", "1s", "--max-future", "14s"] + ["--ledger-shards", "3"] * ("shards" in W)
    c = Cluster("c", *shape, *["--archive", tmp() + "/ar"] * ("archive" in W)); until(lambda: abs(c.log_time() - time.time()) < 2, 60, "log time")
    t = int(time.time()); keys = {"k0": [((t - 5) * 1000, 1, "l")]}
    for n in range(1, 500):
        times = sorted(rnd.sample(range((t - 8) * 1000, (t + 10) * 1000), rnd.randint(1, 5))); first = rnd.choice("lb") if n % 3 else "b"; steps = [(times[0], 8, first)]
        for ms in times[1:]:
            road = rnd.choice("olb" if n % 3 else "ob"); steps.append((ms, 0 if road == "o" and first == "b" else rnd.choice([0, 0, 2, 5]), road))
        keys[f"k{n}"] = steps
    keys["k1"] = keys.pop("k0")
    def send(road, want): need(set(c.send([ev(k, v, ms) for k, s in keys.items() for ms, v, r in s if r == road], backfill=road == "b")) == {want}, road)
    send("o", "accepted"); time.sleep(2); c.ok("patch", "v1", "--meters", meters(BY)); send("l", "accepted")
    a = (t - 8) // L * L; b = ceil(t + 10, L); wait_for(c, t + 32)
    def read(x, y):
        rows = export(c, x, y, "--wait", "60s"); need(not isinstance(rows, str), rows)
        return {r["dimensions"]["vm_id"]: Decimal(str(r.get("value") or 0)) for r in rows if r["meter"] == BY["name"]}
    if "after" not in W: send("b", "adjusted")
    if "kill" in W:
        for n in range(3): c.signal(n, signal.SIGKILL)
        time.sleep(1); c.ok("up"); c.load()
    read(a, b); at = 0
    def want(steps, x, y):
        level, total = 0, 0
        for (ms, v, road), (end, _, _) in zip(steps, steps[1:] + [(10 ** 15, 0, 0)]):
            level = 0 if road == "b" and ms < at and not level else v
            total += level * max(0, min(end, y * 1000) - max(ms, x * 1000))
        return Decimal(total) / 1000
    def look():
        nonlocal at
        spans = [(a, b), (a + 2, b - 2), (t // 2 * 2, t // 2 * 2 + 4), (b - L, b), (b, b + 2)]; got = {s: read(*s) for s in spans}; found = {}
        for at in range(t * 1000, (t + 10) * 1000, 1000):  # No reply gives the patch's second, so take the one that fits best.
            found[at] = [(x - t, y - t, k, [(ms - t * 1000, v, r) for ms, v, r in s], want(s, x, y), got[x, y].get(k, 0)) for x, y in spans for k, s in keys.items() if want(s, x, y) != got[x, y].get(k, 0)]
        at = min(found, key=lambda at: len(found[at])); say("patch at", at // 1000 - t, len(found[at]), "wrong", c.status()["warnings"])
        for each in rnd.sample(found[at], min(15, len(found[at]))): say(each)
        return len(found[at])
    wrong = 0 if "after" in W else look()
    if "move" in W:
        c.ok("backup", tmp() + "/b", "--close"); c.ok("down"); c = Cluster("n", *shape, "--await-restore", "--meters", meters(BY), offset=20); c.ok("restore", tmp() + "/b", "--nothing-lost")
    if "archive" in W:
        now = c.log_time(); until(lambda: secs(c.status().get("archived_through") or iso(0)) > now + 2, 90, "the archive catches up")
        for n in range(3): c.signal(n, signal.SIGKILL)
        c = Cluster("n", *shape, "--await-restore", "--stock-job", offset=20); c.ok("restore", tmp() + "/ar"); c.cli("confirm-restore")
    if "after" in W: send("b", "adjusted")
    if W & {"move", "archive"}: wrong += look()
    return "0 wrong", f"{wrong} wrong"
run(main)
