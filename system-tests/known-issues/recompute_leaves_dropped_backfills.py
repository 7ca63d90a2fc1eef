#!/usr/bin/env python3
"""A bad build drops a meter. `patch --recompute` bills the window's events, but never its backfilled ones.

--control: the bad build bills that meter 1,000 times too much instead.
"""
from operations import *
def main():
    bad = jar('m.add(e.meter(), e.value().movePointRight(3));' if CONTROL else 'if (!e.meter().equals("m")) m.add(e.meter(), e.value());')
    good = jar('m.add(e.meter(), e.value());', name="good")
    c = Cluster("c", "--windows", "2s,30s", "--lateness", "4s", "--grace", "1s", "--jar", bad)
    now = c.log_time(); at = now // 30 * 30 + (30 if now % 30 > 6 else 0)
    time.sleep(max(0, at + 1 - time.time())); t = c.log_time()
    need(c.send([event("acme", at=max(t, at))]) == ["accepted"], "a live event")
    time.sleep(max(0, at + 8 - time.time()))
    need(c.send([event("acme", at=at)], backfill=True) == ["adjusted"], "a backfill")
    time.sleep(2); say(c.ok("patch", "v1", "--jar", good, "--recompute").stdout.strip())
    need(count(c.sealed(30, at)["totals"]) == 1, "the recompute reached the window")
    time.sleep(5)
    reply = until(lambda: (lambda r: r[0] == 200 and r[1])(c.call(f"/v1/tenants/acme/usage?window=30s&from={iso(at)}&to={iso(at + 30)}")), 20, "usage")
    say(reply["sealed"], reply["totals"], reply["adjusted_totals"])
    return ["2"], [row["sum"] for row in reply["adjusted_totals"]]
run(main)
