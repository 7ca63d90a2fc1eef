"""Release 0.5.0 ($OLD5) writes an archive, or with --move a closing backup. It has a level and backfills.
This build restores that, and then its own archive. Every invoice must stay as it was, and no resend may count."""
from kit import *
def main():
    move = "--move" in sys.argv; L, t0 = size_beginning_soon(20 if move else 100); S = shape(large=L); M = ["--meters", meters(LEVEL)]
    a = Cluster("a", *S, *M, "--archive", tmp() + "/0", root=os.environ["OLD5"]); t = ceil(time.time(), 2)
    sent = [event("acme", value=5), vm("k", 2, t)]; say(a.send(sent)); wait_for(a, t + 9)
    more = [event("acme", at=t, value=70), vm("j", 3, t + 1), event("acme", at=t0 - 5, value=900)]; say(a.send(more, backfill=True)); sent += more
    want = invoice(a, t0 - L, t + 4); say(want); got = []
    if move: show(a.ok("backup", tmp() + "/f", "--close"))
    else: catch_up(a, 1)
    for n in (0, 1):
        lose(a); a = Cluster(f"c{n}", *S, *M, "--await-restore", "--archive", f"{tmp()}/{n + 1}", "--logs", "18"[n], offset=20 + 20 * n)
        show(a.ok("restore", *([tmp() + "/f", "--nothing-lost"] if move and n == 0 else [f"{tmp()}/{n}"])))
        say(a.send(sent, backfill=True), a.send([dict(e, time=iso(time.time())) for e in sent]))
        got.append(invoice(a, t0 - L, t + 4)); got[-1]["m"] -= 10000 * n
        sent.append(event("acme", at=t, value=10000)); say(a.send(sent[-1:], backfill=True), a.status().get("warnings"))
        if n == 0: catch_up(a, 1)
    return [want, want], got
run(main)
