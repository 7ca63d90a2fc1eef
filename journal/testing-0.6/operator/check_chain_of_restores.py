"""A check: a history passes through clusters by the hops given (move, archive, standby, backup). After each, everything is backfilled again, and the
totals must match a model. `standby` is an archive's restore into a cluster that was founded before the loss. --short uses a short --remember, --expire lets small windows expire."""
from kit import *
import random, collections
def main():
    hops = [a for a in sys.argv[1:] if a[0] != "-"]; R = random.Random(str(sys.argv[1:])); bad, counted, others = [], {}, []
    m = meters(LEVEL, {"name": "sum", "type": "vm", "value": "vcpus"}); n = 0
    def found(*more):
        nonlocal n; n += 1
        c = Cluster(f"c{n}", *shape(large=8), "--meters", m, "--logs", str(R.choice([1, 2, 3])), "--archive", f"{tmp()}/c{n}.archive", *(["--remember", "8s"] if "--short" in sys.argv else []), *more, offset=n % 2 * 20)
        if "--expire" in sys.argv: c.ok("retention", "--window", "2s=6s", "--window", "8s=20s")
        return c
    c = found(); t0 = c.log_time() // 8 * 8; used = set()
    def new(at):
        key = R.choice([k for k in range(50) if (k, int(at)) not in used][:4]); used.add((key, int(at))); return vm(key, R.choice([0, 1, 8, 100]), int(at))
    def send(events):
        verdicts = c.send(events, backfill=True)
        for e, v in zip(events, verdicts):
            if v in ("accepted", "adjusted") and e["id"] in counted: bad.append(f"{v} again: {e['time']}")
            if v in ("accepted", "adjusted", "duplicate"): counted[e["id"]] = e
        return dict(collections.Counter(verdicts))
    def live(s):
        for _ in range(s * 2): send([new(time.time() + R.uniform(-1, 1))]); time.sleep(.5)
    def model(a, b):
        es = sorted((secs(e["time"]), e["data"]["vm_id"], e["data"]["vcpus"]) for e in counted.values()); level = 0
        for s in range(a, b): level += sum({k: v for t, k, v in es if t <= s}.values())
        return {"sum": sum(v for t, _, v in es if a <= t < b), "vcpu_seconds": level}
    lossy = []
    for hop in hops:
        nxt = found("--await-restore") if hop == "standby" else None
        live(10); send([new(R.uniform(t0 - 16, time.time() - 16)) for _ in range(8)]); live(2); source = c.dir + ".backup"; flags = []
        if hop == "move": c.ok("backup", source, "--close", "--drop-late"); flags = ["--nothing-lost", "--drop-late"]
        elif hop == "backup": invoice(c, int(time.time() + 1) // 8 * 8, ceil(time.time() + 2, 8)) if not lossy else time.sleep(16); c.ok("backup", source); lossy = ["--allow-incomplete"]; gap = ceil(time.time(), 8)
        else: catch_up(c, 0); source = c.dir + ".archive"
        lose(c); c = nxt or found("--await-restore"); need(show(c.cli("restore", source, *flags)).returncode == 0, "the restore")
        say(hop, "again:", send(list(counted.values())), "new:", send([new(R.uniform(t0, time.time())) for _ in range(20)]))
        end = ceil(time.time() + 1, 8); wait_for(c, end + 7)
        for a, b in (t0 - 24, end), (end - 16, end), (t0 + 8, end - 8):
            got = amounts(export(c, a, b, *lossy)); say(a - t0, b - t0, got, model(a, b))
            if not isinstance(got, str) and {"sum": 0, "vcpu_seconds": 0, **got} != model(a, b): bad.append(f"{hop}: {got} for {model(a, b)}")
        if lossy and usage(c, gap - 8, gap)[0] == 200: bad.append("a lost span is complete")
    return [], bad[:8]
run(main)
