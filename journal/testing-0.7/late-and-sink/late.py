"""late.py kills|split|cut|upgrade|archive-late|archive-gap|move|archive-restore|backup-restore

Each identity has a meter of its own, so the export says how often it counted. None may count twice, and a listed one must count."""
import collections, threading
from kit import *

MODE = sys.argv[1]
def some(kind, at): return [event(f"{kind}-{i}", at, f"t{i}") for i in range(40)]


def body():
    options = [*SHORT, "--remember", "1h" if MODE == "cut" else "20s"]
    if MODE in ("archive-restore", "archive-gap"): options += ["--archive", TMP + "/archive"]
    if MODE in ("kills", "archive-late", "archive-gap"): options += ["--retain-log", "10s"]
    c = Cluster("a", *options, root=OLD if MODE == "upgrade" else NEW)
    live, stop = [c], threading.Event()
    cleanup.callback(stop.set)
    def traffic():
        while not stop.wait(.5): live[0].call("/v1/events", [event(f"{time.time()}", time.time(), f"t{i}", "noise") for i in range(40)])
    threading.Thread(target=traffic, daemon=True).start()

    if MODE == "archive-gap": time.sleep(15); c.must("retention", "--archive", "off"); time.sleep(5)
    start = time.time(); late = start - 60
    for kind in "kept", "resent", "earlier", "billed":
        expect(f"{kind} is listed", c.send(some(kind, late)), {"refused"})
    timely = time.time()
    counted = c.send(some("counted", timely + 1)); say("counted", counted)
    say("resent", c.send(some("resent", time.time() + 1)))
    expect("an earlier copy", c.send(some("earlier", late - 30), True) - {"adjusted", "retried"}, set())
    expect("a backfill", c.send(some("billed", late), True) - {"adjusted", "retried"}, set())

    if MODE == "kills":
        for node in 0, 1, 2: c.kill(node); time.sleep(5); c.must("up")
    elif MODE == "split":
        c.must("up", "--nodes", "6")
        wait("a split", lambda: "split" in c.must("trail").lower(), 240)
    elif MODE == "cut":
        time.sleep(30); c.must("retention", "--remember", "1s")
    elif MODE == "archive-late":
        c.await_forgotten(timely + 10); c.must("retention", "--archive", TMP + "/archive"); time.sleep(15)
    elif MODE == "archive-gap":
        c.await_forgotten(timely + 40)
        same = c.run("retention", "--archive", TMP + "/archive"); say("the same folder:", same.returncode, same.stderr.strip())
        if same.returncode: c.must("retention", "--archive", TMP + "/second")
        time.sleep(15)
    elif MODE == "upgrade":
        c.await_forgotten(timely + 10)
        for node in 0, 1, 2:
            c.kill(node); c.must("up", root=NEW)
            say("half upgraded:", c.send(some("resent", late) + some("billed", late) + some("counted", timely + 1), True))
        c.root = NEW
        wait("finalize", lambda: c.run("upgrade", "finalize").returncode == 0)
    c.await_forgotten(timely + 10)

    def bill():
        both = [threading.Thread(target=lambda: say("late bill:", (lambda d: (d.returncode, d.stdout.strip(), d.stderr.strip()))(c.run("late", "bill")))) for _ in "12"]
        for each in both: each.start()
        if MODE == "kills": time.sleep(1); c.kill(1)
        say("kept, meanwhile:", c.send(some("kept", late)[::2], True))
        for each in both: each.join()
        if MODE == "kills": c.must("up")
        wait("an empty list", lambda: c.run("late", "bill").returncode == 0, 60)

    if MODE == "backup-restore": c.must("backup", TMP + "/backup")
    bill()
    billed = time.time(); more = []
    if MODE in ("move", "archive-restore", "backup-restore"):
        if MODE != "backup-restore": c.await_forgotten(billed + 5)
        if MODE == "move": c.must("backup", TMP + "/backup", "--close")
        c.must("down")
        live[0] = c = Cluster("b", *SHORT, "--remember", "20s", "--await-restore", "--stock-job", port=PORT + 30)
        c.must("restore", *{"move": [TMP + "/backup", "--nothing-lost"], "archive-restore": [TMP + "/archive"]}.get(MODE, [TMP + "/backup"]))
        more = ["--allow-incomplete"] * (MODE == "backup-restore")
    for again in 0, 1:
        if again: c.await_forgotten(time.time() + 2)
        for kind, at in ("kept", late), ("resent", late), ("earlier", late), ("earlier", late - 30), ("billed", late), ("counted", timely + 1):
            if kind == "counted" and counted != {"accepted"}: continue
            verdicts = c.send(some(kind, at), True)
            expect(f"{kind} again is {verdicts}", verdicts - {"duplicate", "retried", "perhaps"}, set())
        say("never sent:", c.send(some("missed", timely), True))
    counts = c.counts(late - 40, time.time(), *more); counts.pop("noise", None)
    say(collections.Counter((meter.split("-")[0], n) for meter, n in counts.items()))
    expect("counted twice", [meter for meter, n in counts.items() if n > 1], [])
    if MODE != "backup-restore":
        expect("never counted", [e["id"] for kind in ("kept", "resent", "earlier", "billed") for e in some(kind, 0) if e["id"] not in counts], [])


main(body)
