#!/usr/bin/env python3
"""Under --tolerance 10, v2 bills cached usage at 0. A row has a backfill of 10,000. Both versions then get a price that is 8% lower, each
with --recompute, and the row is mended to 9,200. A backfill of 1,900 cached follows: 1,748 for the base, whose row is then 10,948.
With --small that backfill is 500: 9,200 for the base's 9,660, which the guard allows. With --raise the price goes up by 8%.
The control changes the prices before the first backfill."""
from books import *
def main():
    job = cached(); c = Cluster("c", "--windows", "2s,40s", "--lateness", "4s", "--grace", "1s", "--jar", job)
    c.ok("deploy", "v2", "--jar", job, "--set", "cached=0"); ramped(c, ["a"], "--tolerance", "10")
    price, extra = "1.08" if "--raise" in sys.argv else "0.92", 500 if "--small" in sys.argv else 1800
    start = next_window(c, 40); wait_for(c, start + 8)
    def first(): sent(c, [event("a", at=start + 1, value=10000)], "adjusted", backfill=True)
    if not CONTROL: first()
    c.ok("patch", "v1", "--set", "price=" + price, "--recompute")
    c.ok("patch", "v2", "--set", "cached=0", "--set", "price=" + price, "--recompute")
    if CONTROL: first()
    mended = int(10000 * Decimal(price))
    need(invoice(c, "a", start, start + 40, 40)["m"] == mended and ramp(c)["percent"] == 50, "the mend")
    sent(c, [event("a", at=start + 1, value=extra, cached=True)], "adjusted", backfill=True)
    bill = invoice(c, "a", start, start + 40, 40)["m"]; time.sleep(5); trail(c)
    return (mended, False) if extra == 500 else (mended + int(extra * Decimal(price)), True), (bill, "rolled" in ramp(c)["phase"])
run(main)
