"""A machine stops in one large window. In the next, well past the lateness, `patch --recompute` adds the level lx, and the machine's start is backfilled.
It bills no lx, rightly. After a restore from the archive, it must still bill none. The control has no restore."""
from fleet import *
def main():
    L, t0 = size_beginning_soon(40, 18); a = Fleet("a", *shape(L), "--jar", job(), "--archive", tmp() + "/archive"); wait_for(a, t0 - 2)
    need(a.send([vm("k", 0, t0 - 1)]) == ["accepted"], "the stop"); wait_for(a, t0 + 10); a.ok("patch", "v1", "--set", "extra=1", "--recompute")
    need(a.send([vm("k", 100, t0 - 3)], backfill=True) == ["adjusted"], "the start")
    if not CONTROL:
        catch_up(a, 2); need(time.time() < t0 + L, "the window is open"); a.lose()
        a = Fleet("b", *shape(L), "--await-restore", "--stock-job", offset=20); need(show(a.cli("restore", tmp() + "/archive")).returncode == 0, "the restore")
    got = [{k: v for k, v in invoice(a, *span).items() if v} for span in ((t0, t0 + L), (t0 + L, t0 + L + 4))]; say(a.status()["warnings"], usage(a, t0 + L, t0 + L + 4))
    return [{}, {}], got
run(main)
