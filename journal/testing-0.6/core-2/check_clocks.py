"""All clocks lose 20 s by small steps, through failovers and reboots. Log time must stay right.
--jumped-archive: instead, log time jumps an hour, and its archive is restored into a cluster with right clocks.
--two-up: instead, one node is dead and control's leader slowly gains 15 s."""
from clocks import *
def archive():
    with tempfile.TemporaryDirectory() as folder:
        with Clocks("--archive", folder + "/a") as c:
            c.look(); [c.set_clock(n, step=3600) for n in (1, 2, 3)]; time.sleep(3); c.command("confirm-time", iso(time.time() + 3600)); time.sleep(20)
        with Clocks("--await-restore", "--stock-job") as c:
            done = c.cli("restore", folder + "/a", timeout=40); say(done.returncode, done.stdout, done.stderr)
            return True, done.returncode == 1 or c.look()[0] < 4
def main():
    if "--jumped-archive" in sys.argv: return archive()
    with Clocks() as c:
        if "--two-up" in sys.argv:
            n = c.leader("control"); c.power_off(n % 3 + 1)
            for i in range(1500): c.set_clock(n, gain=i / 100); time.sleep(.02)
        else:
            for i in range(1, 41):
                [c.set_clock(n, step=-i / 2) for n in (1, 2, 3)]; time.sleep(.5)
                if i in (5, 10, 16, 30): n = c.leader("control"); (c.kill if i == 10 else c.power_off)(n); c.start(n); c.settle()
        time.sleep(3); off, got = c.look(); return (True, {"accepted"}), (abs(off) < 5, set(got))
run(main)
