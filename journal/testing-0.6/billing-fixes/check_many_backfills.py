#!/usr/bin/env python3
"""Twelve senders backfill into the rows of three tenants, over four logs, under --tolerance 10, while a node is killed.
Every event must count once, and each row must stay within 10% of the base's."""
from books import *
from concurrent.futures import ThreadPoolExecutor
def main():
    c = Cluster("c", *FAST, "--logs", "8", "--partitions", "16", "--spread", "4", "--ledger-shards", "2")
    c.ok("deploy", "v2", "--jar", jar('if (!e.data().containsKey("drop")) m.add(e.data().containsKey("cached") ? e.value().divide(BigDecimal.valueOf(2)) : e.value());'))
    c.ok("ramp", "start", "v2", "--steps", "50,100", "--over", "1h", "--first", "a", "--first", "b", "--first", "c", "--allow-unseen", "--tolerance", "10")
    until(lambda: c.send([event("other")]) and ramp(c).get("percent") == 50, 60, "the first step")
    start = next_window(c, 10)
    sent(c, [event(t, at=start + 1, value=10000) for t in "abc"])
    c.sealed(10, start)
    def burst(n): list(ThreadPoolExecutor(12).map(lambda i: sent(c, [event("abc"[i % 3], at=start + 1, value=100, cached=True)], "adjusted", backfill=True, node=i % 2), range(3 * n)))
    def bills(): return [invoice(c, t, start, start + 10, size)["m"] for t in "abc" for size in (2, 10)]
    burst(24); within = bills(); time.sleep(3); phase = ramp(c)["percent"]; say(within, phase)
    second = ThreadPoolExecutor(1).submit(burst, 76); time.sleep(1); c.signal(2, signal.SIGKILL); second.result()
    after = bills(); say(after, ramp(c)["phase"])
    return ([11200] * 6, 50, True), (within, phase, all(18000 <= each <= 20000 for each in after))
run(main)
