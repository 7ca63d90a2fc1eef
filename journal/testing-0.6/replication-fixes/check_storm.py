"""Load under faults, then each tenant's sealed total against the verdicts. It needs root.
Usage: check_storm.py stalls|damage|upgrade SEED SECONDS. `upgrade` begins on the built 0.5.0 in $OLD5, and grows to six nodes."""
import random, threading, collections
from machines import *
MODE, SEED, SECONDS = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])

class Nodes(OwnDisks):
    old = {1, 2, 3} if MODE == "upgrade" else set()
    def start(self, n, *more):
        self.wrapper[n] = ["env", "-C", os.environ["OLD5"]] if n in self.old else []
        super().start(n, *more)
    def sy(self, *args, timeout=120):
        return subprocess.run(["./switchyard", *args], cwd=os.environ["OLD5"] if self.old else None, env=self.env, capture_output=True, text=True, timeout=timeout)

def main():
    own_network(); r = random.Random(SEED); want = collections.Counter(); ending = threading.Event(); bad = []; acked = [time.time()] * 2
    with Nodes(*FAST, "--logs", "2", heap="384m", founders=4 if MODE == "damage" else 3) as c:
        def load(i):
            while not ending.is_set():
                batch = [event(f"t{random.randrange(8)}", value=random.randrange(1000)) for _ in range(50)]
                while batch:
                    code, reply = c.call(random.choice(list(c.ports)), "/v1/events?backfill=true", batch, 3); left = []
                    for e, v in zip(batch, reply.get("results") or [{"status": "unknown"}] * len(batch)):
                        if v["status"] == "unknown": left.append(e)
                        elif v["status"] == "refused": bad.append(v)
                        else: want[e["subject"], "count"] += 1; want[e["subject"], "sum"] += e["data"]["value"]
                    batch = left; time.sleep(0.1)
                if time.time() - acked[i] > 10: say("  no batch for", int(time.time() - acked[i]), "s")
                acked[i] = time.time()
        def calm(within=90):
            t = time.time()
            if not until(c.settled, within):
                print(c.cli("status", "--groups").stdout); bad.append("stall"); return False
            gone = [n for n in c.procs if not c.alive(n)]
            if gone: bad.append(f"{gone} exited")
            say("  settled in", int(time.time() - t), "s"); return True
        def frozen(nodes, meanwhile):
            try:
                for n in nodes:
                    if not os.path.ismount(c.disk(n)): raise Harness("not mounted")
                    sh("fsfreeze", "-f", c.disk(n))
                meanwhile()
            finally:
                for n in nodes:
                    if os.path.ismount(c.disk(n)): subprocess.run(["fsfreeze", "-u", c.disk(n)], capture_output=True)
        def reboot(nodes):
            c.power_cut(nodes)
            for n in nodes: c.start(n)
        def stall():
            nodes, length = r.sample(c.running(), r.choice([1, 1, 1, 2, 3])), r.choice([5.5, 7, 12, 19, 21, 24])
            say("stall", nodes, length); frozen(nodes, lambda: time.sleep(length)); time.sleep(r.choice([0, 0.3, 3]))
            if r.random() < 0.25:
                nodes = r.sample(c.running(), r.choice([1, 3])); say("power cut", nodes); reboot(nodes); return calm()
            return True
        def damage():
            moved = r.choice(c.running()) if r.random() < 0.6 else None
            if moved: say("drain", moved, c.cli("drain", f"n{moved}").returncode); time.sleep(r.random() * 4)
            nodes = r.sample(c.running(), r.choice([2, 4, 4])); c.power_cut(nodes); say("power cut", nodes)
            for n in nodes:  # Each node in another part of a file, so that every entry keeps a sound copy.
                for folder in glob.glob(c.data(n) + "/logs/*"):
                    files = [f for f in glob.glob(folder + "/log/*/current/log_*") if os.path.getsize(f) > 30000]
                    if files:
                        f = r.choice(files); at = int(os.path.getsize(f) * (n - 0.8 + r.random() * 0.3) / 4.5); flip(f, at); say("  flip", n, os.path.basename(folder), os.path.basename(f), at)
            if r.random() < 0.4:
                for f in glob.glob(c.data(nodes[0]) + "/logs/*/identity"): flip(f, 20); say("  flip", f[len(c.tmp):])
            for n in nodes: c.start(n)
            if r.random() < 0.4: time.sleep(r.uniform(8, 16)); nodes = r.sample(c.running(), 2); say("power cut again", nodes); reboot(nodes)
            fine = calm()
            if moved: c.cli("undrain", f"n{moved}")
            time.sleep(6); return fine
        start = int(time.time()) // 10 * 10; end = time.time() + SECONDS
        senders = [threading.Thread(target=load, args=(i,), daemon=True) for i in range(2)]
        for t in senders: t.start()
        time.sleep(10)
        if MODE == "upgrade":
            for n in (1, 2, 3):
                say("upgrade", n); c.stop(n); c.old.discard(n); c.start(n); calm()
                if n == 1: say("stall 1"); frozen([1], lambda: time.sleep(24)); calm()
                if n == 2:
                    say("stall 2"); frozen([2], lambda: time.sleep(24)); calm()
                    say("wipe 2"); c.wipe(2); c.start(2); calm()
                    say("back to 0.5.0 and on"); c.stop(2); c.old.add(2); c.start(2); calm(); c.stop(2); c.old.discard(2); c.start(2); calm()
            say(c.cli("upgrade", "finalize").stdout)
            for n in (4, 5, 6): c.start(n)
            say("split:", bool(until(lambda: len(c.placement()) > 4, 150))); victim = r.choice(c.running()); say("wipe", victim, "and cut all")
            c.power_cut(c.running()); c.wipe(victim)
            for n in range(1, 7): c.start(n)
        else:
            while time.time() < end and (stall if MODE == "stalls" else damage)(): pass
        if "stall" in bad or not calm(150): return [], bad
        ending.set()
        for t in senders: t.join(60)
        end = int(time.time()) // 10 * 10 + 10
        for i in range(8):
            reply = until(lambda: (lambda code, u: code == 200 and u.get("sealed") and u)(*c.ask(f"/v1/tenants/t{i}/usage?from={iso(start)}&to={iso(end)}")), 60, "a sealed total")
            for field in ("count", "sum"):
                got = sum(int(row[field]) for row in reply["adjusted_totals"])
                if got != want[f"t{i}", field]: bad.append((i, field, want[f"t{i}", field], got))
        say(sum(v for k, v in want.items() if k[1] == "count"), "events; pieced together", sum(c.log(n).count("Pieced") for n in c.ports), "times; warnings:", c.status().get("warnings"))
        return [], bad
run(main)
