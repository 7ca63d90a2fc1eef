"""`backup --close` waits for the open large window. A plain patch comes meanwhile, and `reopen` calls the move off. After a restore from the archive,
that window must have its old total, or its invoice must wait. The control patches just after `reopen`."""
from fleet import *
def main():
    L, t0 = size_beginning_soon(44); a = Fleet("a", *shape(L), "--jar", priced(), "--archive", tmp() + "/archive"); need(a.send([event("acme", value=100)]) == ["accepted"], "the event")
    closing = threading.Thread(target=a.cli, args=("backup", tmp() + "/last", "--close")); closing.start()
    until(lambda: a.call("/v1/backup")[1].get("closed"), 30, "the closing"); time.sleep(3)
    for step in [["patch", "v1", "--set", "price=7"], ["reopen"]][::-1 if CONTROL else 1]: need(do(a, *step).returncode == 0, step[0])
    closing.join(); catch_up(a, 2); need(time.time() < t0 + L + 2, "the window is still unsealed"); a.lose()
    b = Fleet("b", *shape(L), "--await-restore", "--stock-job", offset=20); need(show(b.cli("restore", tmp() + "/archive")).returncode == 0, "the restore")
    b.sealed(L, t0); got = bill(b, t0, t0 + L); say(got)
    return "100, or it waits", "100, or it waits" if got == {"m": 100} or str(got)[:3] == "503" else got
run(main)
