"""A move is called off and done again into the same file. Copies of the used file must not vouch, and the fresh file must."""
from fleet import *
def main():
    a = Fleet("a", *shape(), "--stock-job"); f = tmp() + "/last"; e = event("acme"); t0 = secs(e["time"]) // 10 * 10; a.send([e]); a.ok("backup", f, "--close"); a.ok("reopen"); shutil.copy(f, f + "-old")
    need(a.send([event("acme", value=100)], backfill=True)[0] in ("accepted", "adjusted"), "the event"); t1 = ceil(time.time() + 1, 10); a.ok("backup", f, "--close"); a.lose()
    b = Fleet("b", *shape(), "--await-restore", "--stock-job", offset=20)
    codes = [do(b, "restore", *w).returncode for w in ([f + "-old", "--nothing-lost"], [f, "--nothing-lost"], [f, "--nothing-lost"], [f, "--check"])]
    return ([1, 0, 0, 0], {"m": 101}, 409), (codes, invoice(b, t0, t1), b.call(f"/v1/changes?after={(1 + (t0 + 9000) % 131072 << 32) + 5}")[0])
run(main)
