"""Events count. Their log then stops for longer than --remember, while control goes on. Once it is back, a resend with a new time is rightly a duplicate.
The cluster is then lost, and restored from its archive. The same resend now counts again. --control: control stops with the log."""
import itertools
from machines import *

def main():
    archive = tempfile.mkdtemp(prefix="sy-archive-"); options = [*FAST, "--max-future", "5s", "--remember", "40s"]
    def resend(c): return until(lambda: (lambda v: v and "unknown" not in v and v)(set(c.verdicts([dict(e, time=iso(time.time())) for e in events]))), 60, "verdicts")
    try:
        with Cluster(*options, "--logs", "4", "--archive", archive, founders=4, heap="384m") as c:
            place = c.placement(); log = next(i for i in range(4) if place[f"partition-{i}"] != place["control"])
            tenant = next(t for t in map("t{}".format, range(99)) if c.ask(f"/v1/tenants/{t}/destination")[1]["bucket"] % 4 == log)
            pair = next(p for p in itertools.combinations(place[f"partition-{log}"], 2) if (set(p) <= set(place["control"])) == CONTROL)
            start = int(time.time()) // 10 * 10; events = [event(tenant) for _ in range(50)]; c.send(events)
            for n in pair: c.signal(n, signal.SIGSTOP)
            time.sleep(50)
            for n in pair: c.signal(n, signal.SIGCONT)
            time.sleep(22); said = resend(c); say("before the loss, a resend is", said)
            if said != {"duplicate"}: raise Harness("the old cluster had forgotten them")
        with Cluster(*options, "--await-restore", "--stock-job", heap="384m") as c:
            c.command("restore", archive); say("after the restore, it is", resend(c)); end = int(time.time()) // 10 * 10 + 10
            r = until(lambda: (lambda code, r: code == 200 and r.get("sealed") and r)(*c.ask(f"/v1/tenants/{tenant}/usage?from={iso(start)}&to={iso(end)}")), 60, "a sealed invoice")
            return "50 events invoiced", f"{sum(row['count'] for row in r['adjusted_totals'])} events invoiced"
    finally: shutil.rmtree(archive, ignore_errors=True)
run(main)
