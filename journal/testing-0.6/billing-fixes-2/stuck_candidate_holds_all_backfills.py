#!/usr/bin/env python3
"""Under --tolerance 10, v2 is stuck on one event in time. 600 tenants then backfill a little cached usage into the open guarded window.
No job fails on a backfill. A backfill of another tenant, for a sealed window from before the ramp, must still be billed.
The control sends no event that v2 fails on."""
from books import *
def main():
    job = cached(); c = Cluster("c", "--windows", "2s,30s", "--lateness", "4s", "--grace", "1s", "--jar", job)
    old = c.log_time(); sent(c, [event(t, at=old, value=100) for t in ("bystander", "t0")])
    tenants = [f"t{i}" for i in range(600)]
    c.ok("deploy", "v2", "--jar", job, "--set", "cached=0.5", "--set", "picky=1"); ramped(c, tenants, "--tolerance", "10", "--last=bystander")
    start = next_window(c, 30)
    sent(c, [event(t, at=start + 1, value=10000) for t in tenants]); wait_for(c, start + 9)
    if not CONTROL: sent(c, [event("t1", bad=True)])
    wait_for(c, start + 18)
    sent(c, [event(t, at=start + 1, value=100, cached=True) for t in tenants], "adjusted", backfill=True)
    sent(c, [event(t, at=old, value=10) for t in ("bystander", "t0")], "adjusted", backfill=True)
    span, got = old // 30 * 30, []
    for t, within in ("bystander", 60), ("t0", 2):
        try: got.append(invoice(c, t, span, span + 30, 30, within)["m"])
        except Harness: reply = c.call(f"/v1/tenants/{t}/usage?window=30s&from={iso(span)}&to={iso(span + 30)}"); say(reply); got.append(reply[0])
    shown(c, "status"); shown(c, "patch", "v2", "--set", "cached=0.5", "--set", "picky=0")
    say("after the patch:", invoice(c, "bystander", span, span + 30, 30), {invoice(c, t, start, start + 30, 30)["m"] for t in tenants[2:]})
    return [110, 110], got
run(main)
