#!/usr/bin/env python3
"""All three clocks are two hours fast at the founding, and are then put right. Log time stays ahead, so present events are too late.

--control has right clocks."""
from nodes import *

class Skewed(Cluster):
    fast = () if CONTROL else (1, 2, 3)
    def start(self, n, *more): super().start(n, *more, *(["--clock-offset", "+2h"] if n in self.fast else []))

def main():
    with Skewed("--windows", "1m,1h", heap="512m") as c:
        time.sleep(6); c.fast = ()
        for n in (1, 2, 3): c.kill(n)
        for n in (1, 2, 3): c.start(n)
        verdict = until(lambda: [r for r in c.ask("/v1/events", [event("acme")])[1].get("results", []) if r["status"] != "unknown"], 90, "a verdict")[0]
        return verdict["status"] != "accepted", f"expected a present event to be accepted; got {verdict}"

run(main)
