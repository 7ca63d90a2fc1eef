"""Four nodes. One's disk hangs, and its replicas must move off; it thaws and must get some back. Then it is drained and removed,
and must stay out when it wakes from a pause, and when it is started. An emptied one must join. It needs root."""
from machines import *
def main():
    own_network()
    c = OwnDisks(*FAST, "--logs", "2", heap="320m"); c.env["SWITCHYARD_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1"; c.size = "3G"
    with c:
        holds = lambda n: (p := c.placement([1])) and [g for g, on in p.items() if n in on]
        members = lambda: sorted(n["name"] for n in until(lambda: c.status([1]).get("nodes"), 30, "status"))
        c.start(4); until(lambda: holds(4), 120, "n4 has replicas"); c.settle(); bad = []
        events = [event("acme") for _ in range(100)]; c.send(events)
        if not os.path.ismount(c.disk(3)): raise Harness("not mounted")
        try:
            sh("fsfreeze", "-f", c.disk(3)); say("frozen", holds(3))
            if not until(lambda: holds(3) == [], 150): bad.append("replicas stay on a hung disk")
            say(c.placement([1]), c.status([1]).get("warnings"))
            c.command("drain", "n3", via=[1]); c.signal(3, signal.SIGSTOP); time.sleep(8); say(c.command("remove", "n3", via=[1]))
        finally: subprocess.run(["fsfreeze", "-u", c.disk(3)], capture_output=True)
        time.sleep(3); c.signal(3, signal.SIGCONT); time.sleep(12); say("after the pause:", members(), holds(3))
        if "n3" in members(): bad.append("a removed node joins when it wakes")
        else:
            c.power_off(3); c.start(3, "--found"); time.sleep(25); say("after a start:", members(), c.call(3, "/readyz"), c.log(3)[-400:])
            if "n3" in members(): bad.append("a removed node joins when it starts")
        c.wipe(3); c.start(3)
        if not until(lambda: holds(3) and c.settled(), 90): bad.append("an emptied node stays out")
        if set(c.verdicts([dict(e, time=iso(time.time())) for e in events])) != {"duplicate"}: bad.append("resends count")
        return [], bad
run(main)
