"""A plain patch falls into the open large window, and the cluster is lost. So is its heir, once its own archive passes `restore --check`, but before the replaced build
has caught up. In the third cluster the old events must keep their price, or their invoice must wait. The control loses the heir after it has caught up."""
from fleet import *
def main():
    L, t0 = size_beginning_soon(70); folder = tmp() + "/archive"; a = Fleet("a", *shape(L), "--jar", priced(), "--set", "load_ms=" + os.environ.get("LOAD_MS", "0"), "--set", "ms=15", "--archive", folder)
    n = int(os.environ.get("EVENTS", 1500))
    for i in range(n // 100): need(set(a.send([event("acme", slow=1) for _ in range(100)])) == {"accepted"}, "the events"); time.sleep(1)
    a.sealed(2, int(time.time()) - 2); a.ok("patch", "v1", "--set", "price=7"); catch_up(a, 4)
    need(time.time() < t0 + L, "the window is still open"); a.lose()
    b = Fleet("b", *shape(L), "--await-restore", "--stock-job", "--archive", folder + "2", offset=20); need(show(b.cli("restore", folder)).returncode == 0, "the restore")
    say(b.status().get("warnings"))
    if CONTROL: b.sealed(2, int(time.time()))
    if CONTROL: catch_up(b)
    until(lambda: b.cli("restore", "--check", folder + "2").returncode == 0, 60, "the second archive"); b.lose()
    b = Fleet("c", *shape(L), "--await-restore", "--stock-job", offset=40); need(show(b.cli("restore", folder + "2")).returncode == 0, "the second restore")
    b.sealed(L, t0, 120); got = bill(b, t0, t0 + L); say(got, b.status().get("warnings"))
    right = f"{n}, or it waits"
    return right, right if got == {"m": n} or str(got)[:3] == "503" else got
run(main)
