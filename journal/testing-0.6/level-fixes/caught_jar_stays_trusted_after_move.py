"""A job loses an addition. After a planned move to a cluster with the same jar and settings, it is caught. The windows that it sealed
before the move are still invoiced, short. The control leaves out the move."""
from kit import *
def main():
    job, cue = slow_adder(); shape = [*SMALL, "--max-future", "2s", "--jar", job]
    c = Cluster("a", *shape); t = ceil(c.log_time(), 4); wait_for(c, t)
    need(set(c.send([event("acme", "slow", t + 1), event("acme", at=t + 1, value=5)])) == {"accepted"}, "accepted"); c.sealed(4, t)
    if not CONTROL:
        c.ok("backup", tmp() + "/backup", "--close"); c.ok("down")
        c = Cluster("b", *shape, "--await-restore", offset=20); c.ok("restore", tmp() + "/backup", "--nothing-lost"); time.sleep(8)
    open(cue, "w").close(); until(lambda: c.send([event("other", "slow")]) and c.status()["stuck"], 60, "the job is caught", 1); time.sleep(5)
    rows = export(c, t, t + 4, "--tenant", "acme"); say(rows, c.status()["warnings"])
    return "a refusal", "a refusal" if isinstance(rows, str) else sum(int(r["sum"]) for r in rows)
run(main)
