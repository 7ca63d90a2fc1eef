#!/usr/bin/env python3
"""A job adds from another thread, after `process` has returned and its window has sealed. The window lacks the addition until it is restated.

--control has the job wait for its thread."""
from ramps import *
def test():
    c = Cluster("--windows", "2s", "--lateness", "4s", "--grace", "1s", heap="512m")
    c.options += ["--jar", c.jar("""BigDecimal v = e.value(); Thread t = new Thread(() -> { try { Thread.sleep(%d); m.add("slow", v); } catch (Exception x) { } });
        t.start(); %s""" % ((500, "try { t.join(); } catch (InterruptedException x) { }") if CONTROL else (600_000, "")))]
    with c:
        at = time.time(); c.send([event("acme", "slow", at)])
        good = "the window has the addition"
        return good, good if c.sealed(2, at)["totals"] else "it sealed empty"
main(test)
