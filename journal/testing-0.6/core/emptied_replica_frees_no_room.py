"""A replica has a damaged snapshot of some 50 MB, and no room for a second one. It deletes its snapshot and log to make room, but the files are
also linked from its late list's folder, so they stay. It remains empty. Given room, it recovers and answers rightly as leader.
--control: it has room. It needs root, for loop mounts."""
from machines import *

def main():
    own_network()
    with OwnDisks(*FAST, "--logs", "1", "--partitions", "1", "--retain-log", "60s", heap="384m") as c:
        bad = c.leader("partition-0") % 3 + 1; events = [event("acme") for _ in range(5000)]; c.send(events)
        for _ in range(60):
            late = [event("acme", at=time.time() - 100, pad=os.urandom(25000).hex()) for _ in range(20)]
            until(lambda: c.ask("/v1/events", late)[0] == 422, 30, "refusals")
        def files(): return glob.glob(c.data(bad) + "/logs/partition-0/snapshots/0*/files/late-*")
        until(lambda: len(files()) > 10, 240, "a large snapshot"); time.sleep(30); c.stop(bad); flip(files()[0], 1000); c.fill(bad, 80 << 20) if not CONTROL else 0; c.start(bad)
        until(lambda: CONTROL or "Emptying this replica" in c.log(bad), 60, "it empties itself", .05)
        mended = bool(until(c.settled, 60)); say("warnings:", c.status().get("warnings"), "free:", shutil.disk_usage(c.disk(bad)).free >> 20, sh("du", "-md2", c.data(bad)).replace(c.data(bad), "").split()); c.unfill(bad); c.settle()
        for n in {1, 2, 3} - {bad}: c.command("drain", f"n{n}")
        until(lambda: c.leader("partition-0") == bad, 60, "it leads")
        return (True, {"duplicate"}, True), (mended, set(c.verdicts([dict(e, time=iso(time.time())) for e in events])), json.loads(c.command("late", "bill", "--json"))["adjusted"] == 1200)
run(main)
