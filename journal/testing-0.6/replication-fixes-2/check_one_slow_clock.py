"""Two machines lose power. One returns five hours slow, and the other stays dead. Log time must cross the gap once that one has been awaited."""
from clocks import *
def main():
    with Clocks() as c:
        time.sleep(3); c.power_off(2); c.power_off(3); c.set_clock(2, step=-5 * 3600); time.sleep(12); c.start(2)
        until(lambda: c.call(2, "/healthz")[0] == 200, 30, "n2 starts"); time.sleep(2); say(c.command("declare-current", "n2", "--yes", via=[2])); c.look()
        good = until(lambda: c.verdicts([event("t")], [1]) == ["accepted"], 80, every=1); c.look()
        return True, bool(good)
run(main)
