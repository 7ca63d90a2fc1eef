"""Each key's later changes are sent as they happen, all through a patch that adds the level; its start comes after the patch.
Every key's bill is compared with a plain integral. Words: future, shards, pause, kill, twice, retire, recompute, drop, restate, move, archive, half, upgrade, backfill."""
from kit import *
import random, threading
W = set(sys.argv[1:]); L = 10; BY = dict(LEVEL, by=["vm_id"])
def ev(key, amount, ms):
    return dict(vm(key, amount, 0, f"t{int(key[1:]) % 7}"), time=iso(ms // 1000)[:-1] + f".{ms % 1000:03}Z")
def main():
    rnd = random.Random(1); shape = ["--windows", f"2s,{L}s", "--lateness", "25s", "--grace", "1s", "--max-future", "10s"] + ["--ledger-shards", "3"] * ("shards" in W)
    c = Cluster("c", *shape, root=os.environ["OLD5"] if "upgrade" in W else ".")
    if "upgrade" in W: c.send([event("acme")]); c.ok("down"); c.root = "."; c.ok("up"); c.load(); until(lambda: c.cli("upgrade", "finalize").returncode == 0, 40, "finalize")
    if "archive" in W: c.ok("retention", "--archive", tmp() + "/ar")
    if W & {"retire", "half"}: c.ok("deploy", "v2", "--meters", meters(BY))
    if "half" in W: say(c.ok("ramp", "set", "v2", "50").stdout)
    until(lambda: abs(c.log_time() - time.time()) < 2, 60, "log time")
    keys, going = {}, [True]
    def feed():
        while going:
            now = int(time.time() * 1000); k = f"k{len(keys)}"; at = now + (rnd.choice([0, 900, 3000, 7000]) if "future" in W else 0)
            keys[k] = [(at - rnd.choice([20, 20, 300, 2500]), 8, None), (at, rnd.choice([0, 0, 2]), now)]
            if c.send([ev(k, keys[k][1][1], at)]) not in (["accepted"], ["duplicate"]): say("not accepted", k)
            time.sleep(.02)
    th = threading.Thread(target=feed, daemon=True); th.start(); time.sleep(2)
    if "pause" in W: threading.Timer(1.8, c.signal, (2, signal.SIGSTOP)).start(); threading.Timer(6, c.signal, (2, signal.SIGCONT)).start()
    say(c.ok("patch", "v1", "--meters", meters(BY)).stdout.strip()); returned = time.time(); say(returned); defs = [BY]
    if "twice" in W: defs.append(dict(BY, name="second")); c.ok("patch", "v1", "--meters", meters(*defs))
    time.sleep(.5); going.clear(); th.join()
    a = min(v[0][0] for v in keys.values()) // 1000 // L * L; b = ceil(max(v[1][0] for v in keys.values()) / 1000 + 3, L)
    starts = [ev(k, 8, v[0][0]) for k, v in keys.items()]; later = starts[::2] if "backfill" in W else []
    say(set(c.send([s for s in starts if s not in later], backfill=True)))
    say([l for l in c.ok("trail").stdout.splitlines()][-5:])
    if "retire" in W: c.ok("ramp", "set", "v2", "100"); until(lambda: c.cli("retire", "v1").returncode == 0, 90, "retire", 2)
    if "recompute" in W: say(c.ok("patch", "v1", "--meters", meters(*defs, {"name": "n", "type": "vm", "value": "vcpus"}), "--recompute").stdout)
    if "drop" in W: wait_for(c, b + 1); say(c.ok("patch", "v1", "--set", "meters=").stdout)
    if "kill" in W:
        time.sleep(3)
        for n in range(3): c.signal(n, signal.SIGKILL)
        time.sleep(1); c.ok("up"); c.load()
    if later: c.sealed(L, b - 1); say(set(c.send(later, backfill=True)))
    if "move" in W:
        say(c.ok("backup", tmp() + "/b", "--close").stdout); c.ok("down")
        c = Cluster("n", *shape, "--await-restore", "--meters", meters(*defs), offset=20); say(c.ok("restore", tmp() + "/b", "--nothing-lost").stdout)
    if "archive" in W:
        if "sealed" in W: c.sealed(2, int(returned) - 3)
        now = c.log_time(); until(lambda: secs(c.status().get("archived_through") or iso(0)) > now, 90, "the archive catches up")
        for n in range(3): c.signal(n, signal.SIGKILL)
        c = Cluster("n", *shape, "--await-restore", "--stock-job", offset=20); say(c.ok("restore", tmp() + "/ar").stdout)
    def look():
        rows = export(c, a, b, "--wait", "70s")
        if isinstance(rows, str): say(rows, c.status()["warnings"]); return "a refusal"
        wrong = 0
        for d in defs:
            got = {r["dimensions"]["vm_id"]: Decimal(str(r.get("value") or 0)) for r in rows if r["meter"] == d["name"]}
            for k, (s, e) in keys.items():
                want = Decimal(8 * (e[0] - s[0]) + e[1] * (b * 1000 - e[0])) / 1000
                if got.get(k, 0) != want:
                    wrong += 1
                    if wrong < 9: say(d["name"], k, s, e, "want", want, "got", got.get(k))
        say(len(keys), "keys", wrong, "wrong", c.status()["warnings"]); return wrong
    wrong = look()
    if "restate" in W: say(c.ok("restate", "--from", iso(a), "--to", iso(b), "--with", "v1").stdout[-300:]); wrong = wrong or look()
    return "0 wrong", f"{wrong} wrong"
run(main)
