"""A job with no levels: 0.5.0 restores it and ramps it away to one that has a level. Then come an upgrade, a patch that adds a second level,
a late start, a restore from the archive, and a second restore from the next archive. Needs $OLD5."""
from kit import *
def main():
    old = os.environ["OLD5"]; shape = ["--windows", "2s,4s", "--lateness", "14s", "--grace", "1s", "--max-future", "2s"]; got = []
    a = Cluster("a", *shape, root=old); a.send([event("acme")]); a.ok("backup", tmp() + "/b0", "--close"); a.ok("down")
    b = Cluster("b", *shape, "--await-restore", "--stock-job", root=old, offset=20); b.ok("restore", tmp() + "/b0", "--nothing-lost")
    b.ok("deploy", "v2", "--meters", meters(LEVEL)); b.ok("ramp", "set", "v2", "100"); wait_for(b, b.log_time() + 12)
    need(b.send([vm("a", 8, b.log_time())]) == ["accepted"], "accepted")
    def look(c):
        t = ceil(c.log_time() + 1, 4); rows = sealed_usage(c, t, t + 4)["adjusted_totals"]; got.append((value(rows), value(rows, "disk"))); say(got, c.status()["warnings"])
    look(b); b.ok("down"); b.root = "."; b.ok("up"); b.load(); until(lambda: b.cli("upgrade", "finalize").returncode == 0, 40, "finalize")
    b.ok("retention", "--archive", tmp() + "/ar0"); before = b.log_time()
    b.ok("patch", "v2", "--meters", meters(LEVEL, dict(LEVEL, name="disk", type="disk"))); say(b.send([dict(vm("d", 1, before), type="disk")])); look(b)
    for n in 0, 1:
        now = b.log_time(); until(lambda: secs(b.status().get("archived_through") or iso(0)) > now, 90, "the archive catches up"); b.ok("down")
        b = Cluster(f"r{n}", *shape, "--await-restore", "--stock-job", offset=40 + 20 * n); done = b.ok("restore", f"{tmp()}/ar{n}"); say(done.stdout)
        time.sleep(6); done = b.cli("confirm-levels", iso(b.log_time() - 1)); say(done.stdout, done.stderr); b.ok("retention", "--archive", f"{tmp()}/ar{n + 1}"); look(b)
    return [(32, 0)] + [(32, 4)] * 3, got
run(main)
