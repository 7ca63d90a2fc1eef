#!/usr/bin/env python3
"""0.5.0 ($OLD5) begins a ramp under a tolerance. Backfills, `retire`, `restate` and `audit` go on while each node is upgraded."""
from books import *
def main():
    c = Cluster("c", *FAST, root=os.environ["OLD5"])
    c.ok("deploy", "v2", "--jar", jar('m.add(e.data().containsKey("cached") ? e.value().divide(BigDecimal.valueOf(2)) : e.value());'))
    tenants = list("abcdef")
    c.ok("ramp", "start", "v2", "--steps", "50,100", "--over", "1h", *[f"--first={t}" for t in tenants], "--allow-unseen", "--tolerance", "10")
    until(lambda: c.send([event("other")]) and ramp(c).get("percent") == 50, 60, "the first step")
    start = next_window(c, 10)
    sent(c, [event(t, at=start + 1, value=10000) for t in tenants + ["z"]]); c.sealed(10, start)
    c.root, got = ".", []
    for step in range(4):
        if step < 3:
            c.signal(step, signal.SIGKILL); time.sleep(1); c.ok("up")
        else: until(lambda: c.cli("upgrade", "finalize").returncode == 0, 40, "finalize"); time.sleep(4)
        sent(c, [event(t, at=start + 1, value=100, cached=True) for t in tenants], "adjusted", backfill=True)
        c.ok("deploy", f"x{step}")
        exits = [c.cli(*args) for args in [("retire", f"x{step}"), ("audit", "10s", iso(start), "--tenant", "a"),
                 ("restate", "--from", iso(start), "--to", iso(start + 10), "--with", "v1", "--tenant", "z")]]
        got.append(({invoice(c, t, start, start + 10, 10)["m"] for t in tenants}, [e.stderr for e in exits if e.returncode], ramp(c)["percent"])); say(got[-1])
    return [({bill}, [], 50) for bill in (10100, 10200, 10300, 10350)], got
run(main)
