"""A machine's start comes late, after a patch has added its level, and bills. Another event that says the same of that second is backfilled, and then a smaller one
for a second machine. Neither machine has stopped. In the control the backfills are a second later."""
from kit import *
def main():
    c = Cluster("c", "--windows", "2s,4s", "--lateness", "14s", "--grace", "1s"); t = c.log_time() - 2
    c.ok("patch", "v1", "--meters", meters(LEVEL)); need(set(c.send([vm("a", 8, t, "same"), vm("a", 8, t, "smaller")])) == {"accepted"}, "the starts")
    a = ceil(c.log_time() + 1, 4); bills = lambda: [billed(c, a, a + 4, tenant) for tenant in ("same", "smaller")]; need(bills() == [32, 32], "they bill")
    need(set(c.send([vm("a", 8, t + CONTROL, "same"), vm("a", 4, t + CONTROL, "smaller")], backfill=True)) == {"adjusted"}, "the backfills"); time.sleep(3)
    say(c.status()["warnings"]); return [32, 16], bills()
run(main)
