"""`backup --close` is given with the command of 0.5.0 ($OLD5) to a cluster of this release. With --before-finalize, this release's
command gives it before `upgrade finalize`. Then this release's `reopen` calls the move off, and more events count.
`--nothing-lost` must refuse that file. The control closes with this release's command, at cluster version 2."""
from fleet import *
def main():
    early = "--before-finalize" in sys.argv; a = Fleet("a", *shape(), root=OLD5 if early else "."); a.root = "."; file = tmp() + "/last"
    if early: a.lose(); [a.start(n, ".") for n in range(3)]; a.caught_up()
    if early and CONTROL: a.ok("upgrade", "finalize"); time.sleep(2)
    t0 = a.log_time() // 10 * 10; a.send([event("acme", value=1)])
    closed = do(a, "backup", file, "--close", root=OLD5 if not (early or CONTROL) else ".")
    if closed.returncode == 1: return "refused", "refused"
    need(closed.returncode == 0, "the closing")
    if early: a.ok("upgrade", "finalize"); time.sleep(2)
    need(do(a, "reopen").returncode == 0, "reopen"); say("mark:", os.path.exists(file + ".used"))
    need(a.send([event("acme", value=1000)]) == ["accepted"], "an event"); t1 = ceil(time.time() + 1, 10); want = invoice(a, t0, t1); a.lose()
    b = Fleet("b", *shape(), "--await-restore", "--stock-job", offset=20)
    if do(b, "restore", file, "--nothing-lost").returncode == 1: return "refused", "refused"
    return want, invoice(b, t0, t1)
run(main)
