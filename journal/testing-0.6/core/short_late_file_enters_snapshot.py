"""A full file of one replica's late list is cut short while its node runs. The next snapshot takes it as sound, and the log is trimmed.
It is never mended from a peer: after a restart, the next late event ends the node, and so does every later start.
--control: the file stays whole."""
from machines import *

def main():
    with Cluster(*FAST, "--logs", "1", "--partitions", "1", "--retain-log", "60s", heap="384m") as c:
        bad = c.leader("partition-0") % 3 + 1; sent = 0
        def late(count):
            nonlocal sent
            events = [event("acme", at=time.time() - 100, pad=os.urandom(2000).hex()) for _ in range(count)]
            until(lambda: c.ask("/v1/events", events)[0] == 422, 30, "refusals"); sent += count
        def files(folder): return glob.glob(f"{c.data(bad)}/{folder}/late*-*-*-*")
        while len(files("refusals/partition-0")) < 2 and sent < 5000: late(100)
        first, = [f for f in files("refusals/partition-0") if f.endswith("-0-0-0")]
        if not CONTROL: os.truncate(first, 0)
        until(lambda: len(files("logs/partition-0/snapshots/0*/files")) > 1, 200, "a snapshot with both files")
        say("the snapshot has", {os.path.basename(f): os.path.getsize(f) for f in files("logs/partition-0/snapshots/0*/files")})
        exits = []
        for _ in range(3):
            c.stop(bad); c.start(bad); until(lambda: not c.alive(bad) or c.settled(), 60); late(1)
            if until(lambda: not c.alive(bad), 8): exits.append(c.procs[bad].returncode)
        say(*re.findall(r"IllegalStateException.*", c.log(bad))[-1:])
        return "exits: []", f"exits: {exits}"
run(main)
