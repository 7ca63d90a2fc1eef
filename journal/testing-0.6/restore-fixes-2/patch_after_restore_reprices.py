"""A plain patch falls into the open large window, and the cluster is lost. Once `restore` has returned, the operator gives another plain patch, as
"Repeat the last seconds' commands" may ask. The old event must keep its price, or its invoice must wait. The job takes 10 ms an event.
The control waits with that patch until the old windows are final again."""
from fleet import *
def main():
    L, t0 = size_beginning_soon(70); folder = tmp() + "/archive"; a = Fleet("a", *shape(L), "--jar", priced(), "--set", "load_ms=" + os.environ.get("LOAD_MS", "0"), "--set", "ms=10", "--archive", folder)
    n = int(os.environ.get("EVENTS", 1500))
    for i in range(n // 100): need(set(a.send([event("acme", slow=1) for _ in range(100)])) == {"accepted"}, "the events"); time.sleep(1)
    a.sealed(2, int(time.time()) - 2); a.ok("patch", "v1", "--set", "price=7"); catch_up(a, 4)
    need(time.time() < t0 + L, "the window is still open"); a.lose()
    b = Fleet("b", *shape(L), "--await-restore", "--stock-job", offset=20); need(show(b.cli("restore", folder)).returncode == 0, "the restore")
    say(b.status().get("warnings"))
    if CONTROL: b.sealed(2, int(time.time()))
    until(lambda: do(b, "patch", "v1", "--set", "price=9").returncode == 0, 90, "the patch")
    b.sealed(L, t0, 120); got = bill(b, t0, t0 + L); say(got, b.status().get("warnings"))
    right = f"{n}, or it waits"
    return right, right if got == {"m": n} or str(got)[:3] == "503" else got
run(main)
