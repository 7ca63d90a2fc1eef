"""A stuck version is patched with a build that adds a level, so the start in its backlog bills. The cluster is then moved with a backup
that the command of 0.5.0 ($OLD5) takes. It must be refused, or the sealed invoice must stay. The control takes it with this release's command."""
from fleet import *
def main():
    J = job(); a = Fleet("a", *shape(), "--logs", "1", "--jar", J, "--set", "picky=1"); t = int(time.time()); t0 = t // 10 * 10
    a.send([event("acme", "u", bad=1)]); time.sleep(1); a.send([vm("k", 100, time.time())]); wait_for(a, t + 10)
    a.ok("patch", "v1", "--set", "picky=0", "--set", "extra=1"); t1 = ceil(time.time() + 3, 10); want = invoice(a, t0, t1); need("lx" in want, "the level bills")
    if do(a, "backup", tmp() + "/last", "--close", root="." if CONTROL else OLD5).returncode: return "refused", "refused"
    a.lose(); b = Fleet("b", *shape(), "--await-restore", "--jar", J, "--set", "extra=1", offset=20); need(do(b, "restore", tmp() + "/last", "--nothing-lost").returncode == 0, "the restore")
    return want, invoice(b, t0, t1)
run(main)
