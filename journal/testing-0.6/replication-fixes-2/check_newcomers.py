"""Once, `declare-current` did without n2, which was then wiped and started again, as the manual says. All is well.
Later two nodes take the places of n2 and n3. Then n1 is down for half a minute. When it returns, they must not take it for another history.
--control: no `declare-current` was ever run."""
from machines import *

def main():
    c = Cluster(*FAST, "--logs", "1", heap="320m"); c.env["SWITCHYARD_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1"
    with c:
        def vote_out(n):
            c.kill(n); until(lambda: (lambda gs: gs and all(r.get("voted_out") for g in gs for r in g["replicas"] if r["node"] == f"n{n}"))(c.status().get("groups")), 60, f"n{n} is voted out"); time.sleep(2)
        if not CONTROL:
            vote_out(3); c.wipe(2); c.start(3); until(lambda: c.call(3, "/healthz")[0] == 200, 60, "n3 starts"); time.sleep(8)
            def declare(): say(c.cli("declare-current", "n1", "--yes", via=[1]).stdout.strip()); return until(lambda: c.verdicts([event("warm")], [1], 3) == ["accepted"], 12)
            until(declare, 120, "the two go on"); c.start(2); c.settle()
        c.start(4); c.start(5); until(lambda: len(c.status().get("nodes", [])) == 5, 60, "two nodes join")
        for n in (2, 3): c.command("drain", f"n{n}")
        until(lambda: (p := c.placement()) and all(on == [1, 4, 5] for on in p.values()), 180, "the replicas move"); c.settle()
        for n in (2, 3): c.stop(n)
        say("all is well:", c.placement()); vote_out(1)
        c.send([event("acme") for _ in range(100)]); c.start(1); until(lambda: c.call(1, "/healthz")[0] == 200, 60, "n1 starts"); time.sleep(10)
        goes_on = until(lambda: c.settled() and c.verdicts([event("acme")]) == ["accepted"], 45)
        say("warnings:", c.status([4]).get("warnings"), "an event:", c.verdicts([event("acme")]))
        return "the cluster goes on", "the cluster goes on" if goes_on else "it has stopped"
run(main)
