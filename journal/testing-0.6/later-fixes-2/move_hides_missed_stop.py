"""The old build takes an early stop, and a patch adds the level. After a planned move the start is backfilled, dated after the patch and before the stop.
The machine bills for ever, with no warning. The control has no move."""
from kit import *
def main():
    shape = ["--windows", "30s", "--lateness", "4s", "--grace", "1s", "--max-future", "30s"]; c = Cluster("c", *shape)
    t = ceil(c.log_time() - 10, 30); wait_for(c, t); need(c.send([vm("a", 0, t + 29)]) == ["accepted"], "the stop"); wait_for(c, t + 17)
    c.ok("patch", "v1", "--meters", meters(LEVEL)); need(c.log_time() < t + 28, "the patch is quick"); c.sealed(30, t)
    if not CONTROL:
        c.ok("backup", tmp() + "/b", "--close"); c.ok("down"); c = Cluster("n", *shape, "--await-restore", "--meters", meters(LEVEL), offset=20); c.ok("restore", tmp() + "/b", "--nothing-lost")
    need(c.send([vm("a", 8, t + 28)], backfill=True) == ["adjusted"], "the start"); rows = export(c, t, t + 30, "--wait", "20s"); say(rows, c.status()["warnings"])
    return (8, value(rows)) if isinstance(rows, list) else ("a refusal", "a refusal")
run(main)
