"""SEED SECONDS: small requests go on while real file systems lose power, fill up and hang. Each event must count once. It needs root."""
import pathlib, sys; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "testing-0.6/core-5"))
from machines import *
import random, threading
from concurrent.futures import ThreadPoolExecutor

def main():
    r, done = random.Random(int(sys.argv[1])), threading.Event()
    OwnDisks.size = "700M"
    with OwnDisks("--windows", "10s,20s", "--lateness", "10m", "--grace", "1s", heap="384m") as c:
        began = int(time.time()) // 10 * 10
        def load(lane):
            count = total = 0
            while not done.is_set():
                events = [event(f"t{random.randrange(50)}", value=random.randrange(1000)) for _ in range(random.choice([1, 5, 40]))]
                until(lambda: c.call(random.randint(1, 3), "/v1/events", events, 5)[0] == 200, 200, "a verdict", .1)
                count += len(events); total += sum(e["data"]["value"] for e in events); time.sleep(.01)
            return count, total
        def cut(nodes):
            c.power_cut(nodes)
            for n in nodes: c.start(n)
            if len(nodes) == 3: until(lambda: c.cli("confirm-time", iso(time.time())).returncode == 0, 90, "confirm-time", 2)
        def fill(nodes):
            for n in nodes: c.fill(n, r.choice([0, 8192, 100_000, 400_000]))
            time.sleep(8)
            for n in nodes:
                if not c.alive(n): say(f"n{n} exited:", c.log(n)[-600:])
                if r.random() < .5: c.kill(n); c.start(n); time.sleep(6)
            for n in nodes: c.unfill(n); c.start(n)
        def hang(nodes):
            for _ in range(4):
                try:
                    for n in nodes: sh("fsfreeze", "-f", c.disk(n))
                    time.sleep(r.choice([.2, .7, 3]))
                finally:
                    for n in nodes: subprocess.run(["fsfreeze", "-u", c.disk(n)])
                time.sleep(.5)
        lanes = [ThreadPoolExecutor().submit(load, lane) for lane in range(4)]
        try:
            end, faults = time.time() + int(sys.argv[2]), []
            while time.time() < end:
                faults = faults or r.sample([(fault, count) for fault in (cut, fill, hang) for count in (1, 2, 3)], 9)
                time.sleep(4); fault, count = faults.pop(); nodes = r.sample([1, 2, 3], count)
                say(fault.__name__, nodes); fault(nodes)
                if not until(c.settled, 120): return "it recovers", c.cli("status", "--groups").stdout
        finally: done.set()
        expected = tuple(map(sum, zip(*(lane.result() for lane in lanes))))
        time.sleep(12)
        final = lambda at: (lambda reply: reply.get("status") == "final" and reply)(c.ask(f"/v1/windows/10s/{iso(at)}")[1])
        rows = [row for at in range(began, int(time.time()), 10) for row in until(lambda: final(at), 60, "a final window")["totals"]]
        for n in (1, 2, 3): say(f"n{n}", [line[:200] for line in c.log(n).splitlines() if "ERROR" in line or "damaged" in line][:8])
        return expected, (sum(row["count"] for row in rows), sum(int(row["sum"]) for row in rows))
own_network()  # So that no other namespace copies its mounts, and keeps a disk that has lost power.
run(main)
