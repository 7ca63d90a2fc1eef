"""20 events count. A retry of each, with a later time, is answered `duplicate`. The very same retries are sent again with backfill,
about one --remember later, and are billed: 40 for 20.
By default the cluster is restored from its archive in between.
--closed: the retries come while the cluster is closed for a move, which is then called off.
--control: neither happens."""
from machines import *
CLOSED = "--closed" in sys.argv
def cluster(*more):
    c = Cluster(*FAST, "--max-future", "5s", "--remember", "50s", "--logs", "1", *more); c.env["SWITCHYARD_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1"; return c
def verdicts(c, events):
    reply = until(lambda: (lambda code, r: code in (200, 422) and r)(*c.ask("/v1/events?backfill=true", events)), 60, "verdicts")
    return {"may_have_counted" if r.get("may_have_counted") else r["status"] for r in reply["results"]}
def wait(c, to):
    while time.time() < to: c.ask("/v1/events", [event("other")]); time.sleep(.5)
def finish(c, first, retries):
    wait(c, first + 70); say("the same retries again:", verdicts(c, retries))
    path = f"/v1/tenants/acme/usage?from={iso(first // 10 * 10)}&to={iso(first // 10 * 10 + 70)}"
    usage = until(lambda: (lambda code, r: code == 200 and r.get("sealed") and r)(*c.ask(path)), 60, "an invoice")
    return "20 events billed", f"{sum(r['count'] for r in usage['adjusted_totals'])} events billed"
def main():
    with tempfile.TemporaryDirectory() as archive:
        with cluster("--archive", archive + "/a") as c:
            first = int(time.time()); events = [event("acme", at=first) for _ in range(20)]; c.send(events)
            if CLOSED and not CONTROL: c.command("backup", archive + "/last.backup", "--close")
            wait(c, first + 44); retries = [dict(e, time=iso(time.time())) for e in events]
            if verdicts(c, retries) != {"duplicate"}: raise Harness("the retries are no duplicates")
            say("the retries are duplicates"); at = time.time()
            if CLOSED and not CONTROL: os.remove(archive + "/last.backup"); c.command("reopen", "--backup-deleted"); time.sleep(first + 102 - time.time())  # Later events would soon be forgotten too.
            if CONTROL: wait(c, first + 102)
            if CLOSED or CONTROL: return finish(c, first, retries)
            wait(c, first + 82)
        with cluster("--await-restore", "--stock-job") as c:
            say(c.command("restore", archive + "/a", "--json").strip()[:200]); say(f"{time.time() - at:.0f} s after the retries")
            return finish(c, first, retries)
run(main)
