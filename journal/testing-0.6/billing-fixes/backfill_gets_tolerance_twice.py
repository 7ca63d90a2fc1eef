#!/usr/bin/env python3
"""v2 gives a discount of 9%, and is ramped with --tolerance 10 (or, with --bounds, --expect-diff m=-10%..0%). By mistake it also
bills cached events at 0. Each tenant has 10,000 of plain usage in a guarded window: `early` sent it in time, and `late` as a backfill.
Each then backfills 1,000 of cached usage. The base would bill 11,000, so the guard allows no less than 9,900.
The control gives no discount, and backfills 1,900, so the owner is as far from the base."""
from books import *
def main():
    c = Cluster("c", *FAST)
    price, cached = ("1", 1900) if CONTROL else ("0.91", 1000)
    c.ok("deploy", "v2", "--jar", jar('m.add(e.data().containsKey("cached") ? BigDecimal.ZERO : e.value().multiply(new BigDecimal("%s")));' % price))
    terms = ["--expect-diff", "m=-10%..0%"] if "--bounds" in sys.argv else ["--tolerance", "10"]
    c.ok("ramp", "start", "v2", "--steps", "50,100", "--over", "1h", "--first", "early", "--first", "late", "--allow-unseen", *terms)
    until(lambda: c.send([event("other")]) and ramp(c).get("percent") == 50, 60, "the first step")
    start = next_window(c, 10)
    sent(c, [event("early", at=start + 1, value=10000)])
    c.sealed(10, start)
    sent(c, [event("late", at=start + 1, value=10000)], "adjusted", backfill=True)
    invoice(c, "late", start, start + 10, 10)
    sent(c, [event(t, at=start + 1, value=cached, cached=True) for t in ("early", "late")], "adjusted", backfill=True)
    got = {t: invoice(c, t, start, start + 10, 10)["m"] for t in ("early", "late")}
    time.sleep(3); say("the base would bill", 10000 + cached, "and the ramp is", ramp(c).get("phase"))
    return {t: int(10000 * Decimal(price)) + cached for t in got}, got
run(main)
