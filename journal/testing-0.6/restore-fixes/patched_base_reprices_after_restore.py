"""A guarded plan from v1 to v2 completes. The old version, which owns nothing now, is then patched to another price, with no
recompute. The cluster is lost while a guarded window is unsealed, and restored. --control leaves out the patch, --no-loss the loss.
With --candidate, v2 is patched instead."""
from kit import *
def main():
    job = priced(); L = min(range(40, 72, 2), key=lambda s: ceil(time.time() + 38, s) + s / 2); t0 = ceil(time.time() + 37, L)
    options = shape(large=L); place = tmp() + "/archive"
    a = Cluster("a", *options, "--jar", job, "--archive", place)
    a.ok("deploy", "v2", "--jar", job); a.ok("ramp", "start", "v2", "--steps", "100", "--over", "2s", "--at", iso(t0 - 2))
    while time.time() < t0 - 3: a.send([event("warm")]); time.sleep(.5)
    wait_for(a, t0 + 1); need(set(a.send([event("acme", value=10) for _ in range(10)])) == {"accepted"}, "accepted")
    need(show(a.cli("ramp", "status", "--watch", "--timeout", "40s")).returncode == 0, "the plan completes"); wait_for(a, t0 + 18)
    if not CONTROL: show(a.ok("patch", "v2" if "--candidate" in sys.argv else "v1", "--jar", job, "--set", "price=7"))
    catch_up(a, 1); need(time.time() < t0 + L, "the window is open"); b = a
    if "--no-loss" not in sys.argv:
        lose(a); b = Cluster("b", *options, "--await-restore", "--stock-job", offset=20)
        need(show(b.cli("restore", place)).returncode == 0, "the restore")
    wait_for(b, t0 + L + 5); old = invoice(b, t0, t0 + L, within=50)
    now = int(time.time()) // 2 * 2; b.send([event("acme", at=now)]); new = invoice(b, now, now + 2)
    owner = [row["owner"] for row in b.window(2, now)[1]["totals"]]; show(b.cli("trail"))
    return ({"m": 100}, {"m": 7 if "--candidate" in sys.argv else 1}, ["v2"]), (old, new, owner)
run(main)
