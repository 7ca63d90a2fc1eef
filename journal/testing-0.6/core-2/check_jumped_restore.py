"""An event of 1 is accepted and one of 100 is backfilled, early in a large window. Log time then jumps an hour, and the cluster is backed up and restored.
Their small window had sealed by real time, and the large one had not. Both events are sent again, as `restore` advises.
--control: no jump; an ordinary backup is restored."""
from clocks import *
import csv
OPTIONS = ("--windows", "2s,80s", "--lateness", "6s", "--grace", "1s", "--max-future", "4s", "--logs", "1")
def main():
    old = Clocks(); old.options = OPTIONS
    with old:
        if time.time() % 80 > 35: time.sleep(80.5 - time.time() % 80)
        at = time.time(); first, second = event("acme", at=at, value=1), event("acme", at=at, value=100); a = at // 80 * 80
        old.send([first]); time.sleep(10)
        if old.ask("/v1/events?backfill=true", [second])[1]["results"][0]["status"] != "adjusted": raise Harness("no backfill")
        if not CONTROL:
            for n in 1, 2, 3: old.set_clock(n, step=3600)
            time.sleep(3); old.command("confirm-time", iso(time.time() + 3600)); until(lambda: old.ask(f"/v1/windows/80s/{iso(a)}")[1].get("sealed"), 30, "an early seal")
        until(lambda: len(old.ask("/v1/adjustments")[1].get("adjustments", [])) == 2, 20, "adjustments")
        old.command("backup", old.tmp + "/file")
        for n in 1, 2, 3: old.kill(n)
        new = Clocks(); new.options = (*OPTIONS, "--await-restore", "--stock-job")
        with new:
            if time.time() > a + 85: raise Harness("founded too late")
            done = new.cli("restore", old.tmp + "/file"); say(done.returncode, done.stdout, done.stderr)
            say("sent again:", until(lambda: (lambda code, r: code in (200, 422) and r)(*new.ask("/v1/events?backfill=true", [first, second])), 20, "verdicts"))
            new.cli("confirm-restore", "--corrections", "--resends"); time.sleep(max(0, a + 90 - time.time()))
            span = ["--from", iso(a), "--to", iso(a + 80)]; say("a plain export exits", new.cli("export", *span).returncode)
            say("usage:", new.ask(f"/v1/tenants/acme/usage?from={iso(a)}&to={iso(a + 80)}&incomplete=true"))
            say("the small window:", new.cli("export", "--from", iso(at // 2 * 2), "--to", iso(at // 2 * 2 + 2)).stdout)
            return 101, sum(int(row["sum"]) for row in csv.DictReader(new.command("export", *span, "--allow-incomplete").splitlines()))
run(main)
