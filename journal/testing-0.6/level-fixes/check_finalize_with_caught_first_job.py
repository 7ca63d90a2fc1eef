"""Release 0.5.0 restored this cluster. Its first job, which has no levels, was ramped away and later caught, and owns nothing.
After `upgrade finalize`, usage must still answer. The control never has that job caught. Needs $OLD5."""
from kit import *
def main():
    old = os.environ["OLD5"]; job, cue = slow_adder(); shape = [*SMALL, "--max-future", "2s"]
    a = Cluster("a", *shape, "--jar", job, root=old); a.send([event("acme")]); a.ok("backup", tmp() + "/backup", "--close"); a.ok("down")
    c = Cluster("b", *shape, "--await-restore", "--jar", job, root=old, offset=20); c.ok("restore", tmp() + "/backup", "--nothing-lost")
    c.ok("deploy", "v2"); until(lambda: c.send([event("other", "slow")]) == ["accepted"], 30, "accepted"); c.ok("ramp", "set", "v2", "100"); c.sealed(4, c.log_time() + 8)
    if not CONTROL: open(cue, "w").close(); until(lambda: "late_use" in c.ok("trail").stdout, 30, "v1 is caught")
    t = ceil(c.log_time(), 4); wait_for(c, t); c.send([event("acme", at=t + 1, value=5)]); say("0.5.0:", sealed_usage(c, t, t + 4)["totals"])
    c.ok("down"); c.root = "."; say(c.cli("up").stderr); c.load(); say("upgraded:", sealed_usage(c, t, t + 4)["totals"])
    until(lambda: c.cli("upgrade", "finalize").returncode == 0, 40, "finalize"); time.sleep(30)
    code, reply = usage(c, t, t + 4); say("finalized:", code, reply, c.status()["warnings"])
    say(c.cli("retire", "v1")); time.sleep(3); say("after retire:", usage(c, t, t + 4)[0])
    return 200, code
run(main)
