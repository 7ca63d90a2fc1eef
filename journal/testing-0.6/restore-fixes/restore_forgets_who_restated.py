"""A sealed window is restated with v2, at the price 7. One event is backfilled into the open large window, and billed.
The cluster is lost, and restored from its archive. An event that is now backfilled into the restated window must cost 7.
--control leaves out the earlier backfill."""
from kit import *
def main():
    job = priced(); L, t0 = size_beginning_soon(60); options = [*shape(large=L), "--logs", "1"]; place = tmp() + "/archive"
    a = Cluster("a", *options, "--jar", job, "--archive", place); a.ok("deploy", "v2", "--jar", job, "--set", "price=7")
    wait_for(a, t0 + 8); need(a.send([event("acme", at=t0 - 5)], backfill=True) == ["adjusted"], "the first event"); invoice(a, t0 - L, t0)
    a.ok("restate", "--from", iso(t0 - L), "--to", iso(t0), "--with", "v2"); need(invoice(a, t0 - L, t0) == {"m": 7}, "restated")
    if not CONTROL: need(a.send([event("acme", at=t0)], backfill=True) == ["adjusted"], "the earlier backfill")
    catch_up(a, 5); need(time.time() < t0 + L, "the large window is open"); lose(a)
    b = Cluster("b", *options, "--await-restore", "--stock-job", offset=20); show(b.ok("restore", place))
    need(b.send([event("acme", at=t0 - 5, value=1000)], backfill=True) == ["adjusted"], "the backfill after the restore")
    return {"m": 7007}, invoice(b, t0 - L, t0)
run(main)
