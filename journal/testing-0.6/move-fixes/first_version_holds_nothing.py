"""This build's `restore` says that invoices are incomplete until `confirm-restore`, but a cluster that 0.5.0 ($OLD5) founded
gives them as fit. The control restores into a cluster of this build."""
from moves import *
def main():
    s, previous = shape(4, 2, 1), os.environ["OLD5"]
    a = Cluster("a", *s, root=previous); at = a.log_time() + 1; t = at // 4 * 4
    need(a.send([event("acme", at=at, value=7)]) == ["accepted"], "accepted"); a.sealed(4, t); a.ok("backup", tmp() + "/1")
    need(a.send([event("acme", at=at, value=100)], backfill=True) == ["adjusted"], "adjusted"); lose(a)
    b = Cluster("b", *s, "--await-restore", "--stock-job", offset=10, root="." if CONTROL else previous)
    b.ok("down"); b.root = "."; b.ok("up"); b.load()
    claims = "count as incomplete" in show(b.ok("restore", tmp() + "/1")).stderr; got = amounts(export(b, t, t + 4))
    show(b.cli("upgrade", "finalize")); time.sleep(6); say("after finalize:", amounts(export(b, t, t + 4)))
    show(b.cli("confirm-restore", "--corrections", "--resends"))
    return "a refusal, or no such claim", got if claims and isinstance(got, dict) else "a refusal, or no such claim"
run(main)
