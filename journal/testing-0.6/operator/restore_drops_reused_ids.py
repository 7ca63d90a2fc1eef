"""A sender uses its ids again after --remember has passed, so the events are new, and are accepted and counted.
The cluster is lost, and restored from its archive. --control gives the second events ids of their own."""
from kit import *
def main():
    L, t0 = size_beginning_soon(90); options = [*shape(large=L), "--remember", "5s"]; place = tmp() + "/archive"
    a = Cluster("a", *options, "--archive", place)
    def readings(prefix, value): return [dict(event("acme", value=value), id=f"{prefix}-{n}") for n in range(10)]
    first = readings("reading", 1); need(set(a.send(first)) == {"accepted"}, "the first are accepted")
    until(lambda: set(a.send(first)) == {"refused"}, 60, "the identities are forgotten", 1)
    say("the ids are forgotten")
    second = readings("other" if CONTROL else "reading", 100); need(set(a.send(second)) == {"accepted"}, "the second are accepted")
    t1 = ceil(time.time() + 1, 2); need(t1 < t0 + L - 8, "all in one large window")
    say("before the loss, the sealed small windows:", invoice(a, t0, t1)); catch_up(a, 1); lose(a)
    b = Cluster("b", *(options if "--same-remember" in sys.argv else shape(large=L)), "--await-restore", "--stock-job", offset=20)
    need(show(b.cli("restore", place)).returncode == 0, "the restore")
    say("all sent again, with backfill:", set(b.send(first + second, backfill=True)))
    say("after the restore, the same small windows:", invoice(b, t0, t1)); invoice(b, t0, t0 + L, within=220)
    return {"m": 1010}, amounts(export(b, t0, t0 + L))
run(main)
