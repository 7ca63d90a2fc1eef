"""One machine's clock source leaps 30 s, so its wall clock and its uptime do. The other two are up and right.
If that node leads control, log time leaps too. --control: it is a follower."""
from clocks import *
def main():
    with Clocks() as c:
        time.sleep(3); c.look(); leader = c.leader("control"); c.set_clock(leader % 3 + 1 if CONTROL else leader, gain=30)
        time.sleep(6); off, got = c.look()
        sealed = bool(until(lambda: c.ask(f"/v1/windows/2s/{iso(time.time() // 2 * 2 + 2)}")[1].get("sealed"), 5))
        return "nothing ahead", ", ".join(["log time ahead"] * (off > 3) + ["present events too_late"] * ("too_late" in got) + ["a future window sealed"] * sealed) or "nothing ahead"
run(main)
