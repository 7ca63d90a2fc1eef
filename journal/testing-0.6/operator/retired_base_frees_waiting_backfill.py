"""v2 took over under a guard, and overbills one rare kind of event a thousandfold. Such an event is backfilled into a guarded window, and waits, since the
base fails on it. `retire v1` exits 0, and v2's rows are billed unchecked. --control patches the base instead."""
from kit import *
def main():
    c = Cluster("c", *shape(large=4), "--jar", priced(), "--set", "picky=1")
    c.ok("deploy", "v2", "--jar", jar('m.add(e.value().multiply(BigDecimal.valueOf(e.data().containsKey("bad") ? 1000 : 1)));', name="two"))
    c.ok("ramp", "start", "v2", "--steps", "99,100", "--over", "16s", "--by", "buckets", "--first", "acme", "--allow-unseen")
    phase = lambda: c.send([event("other")]) and c.status()["ramp"]["phase"]
    until(lambda: phase() == "ramping", 90, "the first step"); t = ceil(time.time() + 3, 4)
    until(lambda: phase() == "complete", 90, "the plan ends"); c.sealed(4, int(time.time()) + 8)
    need(c.send([event("acme", at=t + 1, bad=True)], backfill=True) == ["adjusted"], "the backfill"); time.sleep(4)
    waits = usage(c, t, t + 4); say(waits, c.status()["warnings"]); need(waits[0] == 503, "the invoice waits for the base")
    if CONTROL or show(c.cli("retire", "v1")).returncode: c.ok("patch", "v1", "--set", "picky=")
    return {"m": 1}, invoice(c, t, t + 4)
run(main)
