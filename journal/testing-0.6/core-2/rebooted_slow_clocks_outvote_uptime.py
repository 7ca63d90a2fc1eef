"""Two machines of three lose power for 30 s, and come back with wall clocks that stood still meanwhile. The third ran on, and is right.
Log time follows the two that jumped back, with no warning, and present events are refused as too_early. Release 0.5.0 accepts them.
--far: their clocks are five hours behind.
--one: one machine stays dead, and only one comes back, five hours behind. That is a single wrong clock.
--control: their clocks are right."""
from clocks import *
def main():
    with Clocks() as c:
        time.sleep(3); c.look()
        one = "--one" in sys.argv
        if one: c.power_off(3); time.sleep(22)
        for n in 2, 3: c.power_off(n)
        time.sleep(30)
        for n in (2, 3)[:2 - one]: c.set_clock(n, step=0 if CONTROL else -18000 if one or "--far" in sys.argv else -30); c.start(n)
        until(lambda: c.call(2, "/readyz")[0] == 200, 90, "n2 is ready"); seen = set()
        for _ in range(int(os.environ.get("LOOKS", 3))): time.sleep(7); off, got = c.look(); seen |= set(got)
        if not got: raise Harness("no verdicts")
        return "log time right, ['accepted']", f"log time {'right' if abs(off) < 4 else 'behind'}, {sorted(set(got) | seen & {'too_early'})}"
run(main)
