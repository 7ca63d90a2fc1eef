"""A machine's stop is backfilled after the last backup, with a time well before it. The cluster is lost and restored. The operator does what the
warning says: sends the level of each key with an event since the time that it names, and runs confirm-levels. --control backfills before the backup."""
from kit import *
import re
def main():
    m = meters(LEVEL); file = tmp() + "/backup"; a = Cluster("a", *shape(large=4), "--meters", m); t = ceil(time.time(), 2)
    record = [vm("k", 8, t), vm("k", 0, t + 2)]
    need(a.send(record[:1]) == ["accepted"], "the start"); a.sealed(4, t + 12)
    if not CONTROL: a.ok("backup", file)
    need(a.send(record[1:], backfill=True) == ["adjusted"], "the stop"); say(invoice(a, t, t + 8))
    if CONTROL: a.ok("backup", file)
    lose(a); b = Cluster("b", *shape(large=4), "--meters", m, "--await-restore", offset=20)
    since, start = map(secs, re.search(r"an event since (\S+Z).*a time from (\S+Z)", show(b.ok("restore", file)).stderr).groups())
    say("the stop's time is", record[1]["time"]); wait_for(b, start + 1); now = b.log_time()
    if secs(record[1]["time"]) >= since: b.send([vm("k", 0, now)])
    show(b.ok("confirm-levels", iso(now))); t1 = ceil(now + 1, 4) + 4; invoice(b, t1, t1 + 8)
    reply = usage(b, t1, t1 + 8)[1]; done = show(b.cli("export", "--from", iso(t1), "--to", iso(t1 + 8)))
    if reply.get("lacks_corrections_after"): return "marked", "marked"
    return 0, amounts(reply["adjusted_totals"]).get("vcpu_seconds", 0)
run(main)
