"""One tenant passes the limit of 128 MiB of rows between two flushes, and then sends as usual. The cluster is lost in that
large window. The restore holds the tenant while log time stands still, so it never ends. --control stays under the limit."""
from kit import *
def main():
    L, t0 = size_beginning_soon(200); place = tmp() + "/archive"; m = meters(*[{"name": f"m{n}", "type": "wide", "by": ["a", "b"]} for n in range(20)])
    a = Cluster("a", *shape(large=L), "--meters", m, "--archive", place, "--logs", "1", heap="1g"); early_in(a, 15, 1); n = 0
    for _ in range(4 if CONTROL else 12): a.send([event("acme", "wide", a=uuid.uuid4().hex * 30, b=uuid.uuid4().hex * 30) for _ in range(500)])
    warned, end = set(), time.time() + 90
    while time.time() < end: warned |= {w[:200] for w in a.status()["warnings"]}; n += a.send([event("acme")] + [event(f"t{k % 50}") for k in range(2000)], backfill=True)[0] != "unknown"; time.sleep(.5)
    say(warned)
    catch_up(a, 1); say(n, a.status()["warnings"]); lose(a); need(time.time() < t0 + L, "lost in that window"); shutil.rmtree(a.dir)
    b = Cluster("b", *shape(large=L), "--await-restore", "--stock-job", "--logs", "1", offset=20, heap="1g")
    for _ in range(2):
        if show(b.cli("restore", place)).returncode == 0: return "restored", "restored"
        say(b.status()["warnings"])
    if "--restart" in sys.argv: b.ok("down"); b.cli("up"); show(b.cli("restore", place))
    return "restored", "stalled twice"
run(main)
