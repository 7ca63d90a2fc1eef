#!/usr/bin/env python3
"""One event, and v2 doubles its price. `audit --version v2 --tenant acme` says 0 differences. The control names no tenant."""
from books import *
def main():
    c = Cluster("c", *FAST)
    c.ok("deploy", "v2", "--set", "scale=2")
    at = c.log_time() // 2 * 2
    sent(c, [event("acme", at=at, value=500)]); c.sealed(2, at)
    return 1, c.json("audit", "2s", iso(at), "--version", "v2", *([] if CONTROL else ["--tenant", "acme"]))["differing"]
run(main)
