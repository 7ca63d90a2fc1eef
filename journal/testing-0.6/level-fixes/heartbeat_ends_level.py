"""Sound Java jobs derive a level from value(). An event with no value must leave it as it is, and does in release 0.5.0. Now it
ends each level whose job gives 0, or throws, for the trial values 1 and 2^30. In the control the heartbeat repeats the value."""
from kit import *
RULES = {  # type: (the level, given v = e.value(); the start's value; the level that follows from it)
    "plain": ("v", 8, 8),
    "five_gb_free": ("v.subtract(new BigDecimal(5_000_000_000L)).max(BigDecimal.ZERO).movePointLeft(9)", 13 * 10**9, 8),
    "whole_tb": ("v.movePointLeft(12).setScale(0, RoundingMode.HALF_UP)", 8 * 10**12, 8),
    "exact_pairs": ("v.divide(new BigDecimal(2), 0, RoundingMode.UNNECESSARY)", 16, 8),
    "one_free_short": ("new BigDecimal(Math.max(0, v.shortValueExact() - 1))", 9, 8),
}
def main():
    job = jar("BigDecimal v = e.value();" + "".join(f'if (e.meter().equals("{n}")) m.setLevel(Meter.level("{n}"), e.data().get("key"), {r[0]});' for n, r in RULES.items()),
              "public Set<LevelSource> levels() { return Set.of(%s); }" % ",".join(f'new LevelSource("{n}", "{n}", "key, value")' for n in RULES))
    c = Cluster("c", *SMALL, "--jar", job); t = ceil(c.log_time() + 2, 4)
    events = [event("acme", n, t, key="a", value=r[1]) for n, r in RULES.items()]
    events += [dict(event("acme", n, t + 2), data={"key": "a", **({"value": r[1]} if CONTROL else {})}) for n, r in RULES.items()]
    need(set(c.send(events)) == {"accepted"}, "accepted")
    rows = sealed_usage(c, t, t + 12)["adjusted_totals"]
    return {n: r[2] * 12 for n, r in RULES.items()}, {n: value(rows, n) for n in RULES}
run(main)
