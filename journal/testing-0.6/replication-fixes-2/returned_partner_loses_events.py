"""n3 is voted out. n2 then dies, n3 returns, and the operator runs `declare-current n1` on n1's sound disk, as `status` asks. n1 and n3 accept events.
Later both lose power, and n1 its disk. n2 has been repaired, and is up before n3. n1 believes n2's old vote-out, and the two go on without n3.
Only one disk was lost, and n3 has every event, but they are not billed. --control: n3 is up before n2."""
from machines import *

def main():
    with Cluster(*FAST, "--logs", "2", heap="384m") as c:
        c.power_off(3); until(lambda: (lambda gs: gs and all("voted_out" in r and r["voted_out"] for g in gs for r in g["replicas"] if r["node"] == "n3"))(c.status().get("groups")), 60, "n3 is voted out"); time.sleep(5)
        c.power_off(2); c.start(3); time.sleep(15); say("status:", c.status([1]).get("waiting"))
        def declare(): c.cli("declare-current", "n1", "--yes", via=[1]); c.cli("declare-current", "n3", "--yes", via=[3]); return until(lambda: c.call(1, "/readyz")[0] == 200, 10)
        until(declare, 120, "the two go on"); c.send([event("warm")]); time.sleep(5); say(c.status().get("warnings"), c.command("confirm-restore", "--corrections"))
        now = time.time(); start = int(now) // 10 * 10; c.send([event("acme", at=now, value=10) for _ in range(100)])
        def bill():
            r = until(lambda: (lambda code, r: code == 200 and r.get("sealed") and r)(*c.ask(f"/v1/tenants/acme/usage?from={iso(start)}&to={iso(start + 10)}")), 80)
            return sum(int(row["sum"]) for row in r["adjusted_totals"]) if r else "no answer"
        say("the sealed invoice has", bill())
        c.power_off(3); c.wipe(1); first, second = (3, 2) if CONTROL else (2, 3)
        c.start(first); c.start(1); time.sleep(30); c.start(second); until(c.settled, 40)
        if "second history" in str(c.status().get("warnings")):
            say("status:", c.status().get("warnings"), "the invoice:", bill())
            c.wipe(1); c.wipe(2); c.start(1); c.start(2); until(lambda: c.cli("confirm-time", iso(time.time())) and c.settled(), 90)
        got, s = bill(), c.status(); say("running:", c.running(), "caught_up:", s.get("caught_up"), "warnings:", s.get("warnings"))
        return "1000 billed", f"{got} billed"
run(main)
