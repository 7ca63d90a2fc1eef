"""A planned move succeeds. The new cluster is lost before its first backup, and the closing file is restored again as before.
--control restores it without --nothing-lost."""
from kit import *
def main():
    a = Cluster("a", *shape()); t0 = a.log_time() // 10 * 10; file = tmp() + "/last.backup"
    need(a.send([event("acme")]) == ["accepted"], "accepted")
    show(a.ok("backup", file, "--close")); a.ok("down")
    b = Cluster("b", *shape(), "--await-restore", "--stock-job", offset=20); b.ok("restore", file, "--nothing-lost")
    need(b.send([event("acme", value=1000)]) == ["accepted"], "accepted"); t1 = ceil(time.time() + 1, 10)
    before = invoice(b, t0, t1); say("the second cluster's invoice:", before); lose(b)
    c = Cluster("c", *shape(), "--await-restore", "--stock-job", offset=40)
    if show(c.cli("restore", file, *([] if CONTROL else ["--nothing-lost"]))).returncode == 1: return "refused", "refused"
    wait_for(c, t1 + 8); after = amounts(export(c, t0, t1)); say("export:", after)
    return ("refused", "refused") if isinstance(after, str) and "incomplete" in after else (before, after)
run(main)
