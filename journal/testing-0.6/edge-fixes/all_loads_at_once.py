"""Nodes with 192 MiB, or $HEAP, take a flood of long names, early and late events, audits, restatements and large reads, all at once for two minutes. None may end."""
from rig import *
import collections, random, threading
def main():
    c = Cluster("c", *FAST, "--max-future", "60s", heap=os.environ.get("HEAP", "192m")); at = c.log_time() // 10 * 10 + 10; seen = collections.Counter()
    until(lambda: c.log_time() >= at, 30, "the window")
    for part in range(6): c.send([event(f"t{part}-{i}", "m" * 80, at + 9) for i in range(4000)], backfill=True)
    c.sealed(10, at); end = time.time() + 120; span = f"--from {iso(at)} --to {iso(at + 10)}".split()
    def flood(shift): return c.call("/v1/events", [event(f"f{i % 7}", uuid.uuid4().hex * 25, time.time() + shift) for i in range(2000)], random.randrange(3))[0]
    def read(path): return lambda: c.call(path, node=random.randrange(3), timeout=60)[0]
    work = {"names": lambda: flood(0), "early": lambda: flood(45), "late": lambda: flood(-300), "audit": read(f"/v1/windows/10s/{iso(at)}/audit"),
            "window": read(f"/v1/windows/10s/{iso(at)}"), "list": read("/v1/late-events?limit=10000"), "adjustments": read("/v1/adjustments?limit=10000")}
    def repeat(name, step):
        while time.time() < end: seen[name, step()] += 1
    threads = [threading.Thread(target=repeat, args=each) for each in [*work.items()] * 5 + [("restate", lambda: c.cli("restate", *span, "--with", "v1").returncode)]]
    [t.start() for t in threads]; [t.join() for t in threads]; say(sorted(seen.items()))
    say(subprocess.run(f"grep -r --include=*.log OutOfMemory {c.dir}", shell=True, capture_output=True, text=True).stdout)
    return [200] * 3, [c.call("/healthz", node=node)[0] for node in range(3)]
run(main)
