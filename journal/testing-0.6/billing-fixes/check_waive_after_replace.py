#!/usr/bin/env python3
"""`waive` comes 0 to 2.5 s after the order to replace, on a ledger of two shards (one with --whole), one of which a slow event delays.
Each window must be incomplete, or bill all tenants' rows and backfills at one price. `restate` must then put all right."""
from books import *
def main():
    c = Cluster("c", "--windows", "2s,20s", "--lateness", "4s", "--grace", "1s", "--logs", "4", "--partitions", "8",
                "--ledger-shards", "1" if "--whole" in sys.argv else "2", "--jar", priced(), "--set", "ms=4000")
    tenants, starts = [f"t{i}" for i in range(12)], []
    for price, delay in enumerate([0, 1.2, .5, 2.5], 2):
        start = c.log_time() // 20 * 20
        if start in starts or c.log_time() > start + 2: start = next_window(c, 20)
        starts.append(start)
        sent(c, [event(t, at=start + 1, value=100) for t in tenants]); wait_for(c, start + 7)
        sent(c, [event(t, at=start + 1, value=1000) for t in tenants], "adjusted", backfill=True)
        before = actions(c)
        first = meanwhile(c, "patch", "v1", "--set", f"price={price}", "--recompute")
        until(lambda: actions(c).count('"build_ready"') > before.count('"build_ready"'), 30, "the build loads", .05)
        sent(c, [event("other", slow=True)])
        until(lambda: actions(c).count('"recomputed"') > before.count('"recomputed"'), 40, "the order", .02)
        time.sleep(delay)
        say(delay, c.call(f"/v1/commands?revision={c.status()['revision']}", {"command": "waive", "version": "v1"}))
        first.result()
    c.sealed(20, starts[-1]); time.sleep(8); wrong = []
    for start in starts:
        for size in (2, 20):
            def bill(t):
                code, reply = c.call(f"/v1/tenants/{t}/usage?window={size}s&from={iso(start)}&to={iso(start + 20)}")
                return reply["adjusted_totals"][0]["sum"] if code == 200 else str(code)
            bills = {bill(t) for t in tenants}; say(iso(start), size, bills)
            if len(bills - {"410"}) > 1 or any(int(b) % 1100 for b in bills - {"410"}): wrong.append((iso(start), size, bills))
    c.ok("restate", "--from", iso(starts[0]), "--to", iso(starts[-1] + 20), "--with", "v1")
    return ([], {22000}), (wrong, {invoice(c, t, starts[0], starts[-1] + 20, 20)["m"] for t in tenants})
run(main)
