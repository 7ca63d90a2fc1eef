"""Two backfills wait for a patch. They have one id, used again after --remember with a new time, and both are `adjusted`.
After a restore from the archive and the patch, both must count. The control has no restore."""
from fleet import *
def main():
    S = [*shape(), "--remember", "6s"]; a = Fleet("a", *S, "--jar", priced(), "--set", "picky=1", "--archive", tmp() + "/archive"); t = int(time.time()); e = event("acme", at=t - 8, bad=1)
    need(a.send([e], backfill=True) == ["adjusted"], "the first"); wait_for(a, t + 22)
    need(a.send([dict(e, time=iso(t + 14), data={"value": 1000})], backfill=True) == ["adjusted"], "the second")
    if not CONTROL:
        catch_up(a, 1); a.lose(); a = Fleet("b", *S, "--await-restore", "--stock-job", offset=20); need(show(a.cli("restore", tmp() + "/archive")).returncode == 0, "the restore")
    a.ok("patch", "v1", "--set", "picky=")
    return {"m": 1001}, invoice(a, (t - 8) // 10 * 10, ceil(t + 15, 10))
run(main)
