"""A closing backup is restored without --nothing-lost, and the new cluster takes events. The operator sees that the move's windows
are incomplete, and restores the file again, into a third cluster, with the option. That must be refused.
--control gives the option both times."""
from kit import *
def main():
    a = Cluster("a", *shape()); t0 = int(time.time()) // 10 * 10; file = tmp() + "/last.backup"; first = [event("acme")]
    need(a.send(first) == ["accepted"], "accepted"); show(a.ok("late", "bill")); show(a.ok("backup", file, "--close")); a.ok("down")
    b = Cluster("b", *shape(), "--await-restore", "--stock-job", offset=20); show(b.ok("restore", file, *["--nothing-lost"] * CONTROL))
    say("a resend:", b.send(first, backfill=True)); t1 = ceil(time.time() + 4, 10); wait_for(b, t1)
    need(b.send([event("acme", value=1000)]) == ["accepted"], "accepted"); say("the second cluster seals", invoice(b, t1, t1 + 10)); b.ok("down")
    c = Cluster("c", *shape(), "--await-restore", "--stock-job", offset=40)
    if show(c.cli("restore", file, "--nothing-lost")).returncode == 1: return "refused", "refused"
    return {"m": 1001}, invoice(c, t0, t1 + 10)
run(main)
