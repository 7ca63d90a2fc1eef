"""check_old_release.py MODE: 0.5.0 writes the data, and this build restores it, by the steps of 0.5.0's manual. MODE is archive, move or backup.
With --standby, 0.5.0 founds the new cluster too, and its nodes are upgraded. With --old-command, `restore` is that of 0.5.0."""
from fleet import *
def main():
    mode = sys.argv[1]; J = priced(); src = tmp() + "/src"; a = Fleet("a", *shape(), "--jar", J, *["--archive", src] * (mode == "archive"), root=OLD5)
    t0 = int(time.time()) // 10 * 10; first = event("acme", value=100); t0 = secs(first["time"]) // 10 * 10; need(a.send([first]) == ["accepted"], "the event"); a.sealed(10, t0)
    need(a.send([event("acme", at=t0 + 9, value=10)], backfill=True) == ["adjusted"], "the backfill"); time.sleep(1)
    places = {feed: a.call(f"/v1/{feed}?after=0")[1]["next"] for feed in ("changes", "adjustments")}
    catch_up(a) if mode == "archive" else a.ok("backup", src, *["--close"] * (mode == "move"))
    a.lose(); b = Fleet("b", *shape(), "--await-restore", "--jar", J, offset=20, root=OLD5 if "--standby" in sys.argv else ".")
    if "--standby" in sys.argv:
        b.root = "."
        for n in range(3): b.stop(n, True); b.start(n, "."); until(lambda: b.call("/healthz", node=2)[0] == 200, 30, "the node"); time.sleep(3)
    root = OLD5 if "--old-command" in sys.argv else "."; words = ["restore", src, *["--nothing-lost"] * (mode == "move")]
    done = show(b.cli(*words, root=root))
    if "--standby" in sys.argv: do(b, "upgrade", "finalize")
    need(show(b.cli(*words, root=root)).returncode == 0, "the restore, run again")
    say(bill(b, t0, t0 + 10), b.status()["warnings"])
    if mode == "backup": do(b, "confirm-restore", "--corrections", "--resends")
    verdicts = b.send([first, event("acme", at=t0 + 9)], backfill=True); time.sleep(2)
    return ([200, 200], {"m": 110 if mode == "backup" else 111}), ([b.call(f"/v1/{feed}?after={p}")[0] for feed, p in places.items()], bill(b, t0, t0 + 10))
run(main)
