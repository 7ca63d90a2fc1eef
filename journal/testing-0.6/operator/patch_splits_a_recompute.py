"""v2 bills at 1,000, and `rollback --recompute` gives its open window v1's price of 1. While that replays, a plain patch gives v2 the price 2.
Every event came before both commands, so all must be billed at 1. --control patches once the recompute is done."""
from kit import *
import threading
def main():
    L = 60; job = priced(); c = Cluster("c", *shape(large=L), "--jar", job, "--set", "ms=20")
    c.ok("deploy", "v2", "--jar", job, "--set", "price=1000"); c.ok("ramp", "set", "v2", "100")
    t0 = ceil(time.time() + 4, L); wait_for(c, t0 + 1)
    for _ in range(20): need(set(c.send([event("acme", slow=True) for _ in range(50)])) == {"accepted"}, "accepted"); time.sleep(.7)
    time.sleep(3); done = []
    back = threading.Thread(target=lambda: done.append(show(c.cli("rollback", "--recompute")))); back.start()
    until(lambda: "recompute" in json.dumps(c.call("/v1/trail")[1]), 30, "the recompute begins"); time.sleep(6)
    if CONTROL: back.join(); until(lambda: "recomputed" in json.dumps(c.call("/v1/trail")[1]), 60, "the recompute ends"); time.sleep(3)
    show(c.ok("patch", "v2", "--set", "price=2")); back.join()
    got = invoice(c, t0, t0 + L); print(c.ok("trail").stdout)
    return {"m": 1000}, got
run(main)
