"""The clock source of control's leader leaps, first with three nodes up. Then a node with a right clock dies, and the other two are paused in turn.
Log time must stay right, and present events be accepted."""
from clocks import *
def main():
    with Clocks() as c:
        bad = []
        def check(what):
            time.sleep(7); say(what, [c.call(n, "/readyz")[0] for n in c.running()], "leader", c.leader("control")); off, got = c.look()
            if not -5 < off < 3 or set(got) != {"accepted"}: bad.append(what)
        time.sleep(3); fast = c.leader("control"); dead = fast % 3 + 1; right = dead % 3 + 1
        c.set_clock(fast, gain=90); check("a leap"); c.command("backup", c.tmp + "/b.backup")
        c.kill(dead); check("two nodes")
        for n in (right, fast): c.signal(n, signal.SIGSTOP); time.sleep(6); c.signal(n, signal.SIGCONT); check(f"a pause of n{n}")
        c.set_clock(fast, gain=200); check("a leap with two nodes")
        return [], bad
run(main)
