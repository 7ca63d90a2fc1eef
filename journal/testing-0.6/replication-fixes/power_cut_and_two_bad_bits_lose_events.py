"""While n3 is down, 6,000 events are accepted, and the power fails. One bit is bad in n1's log and one in n2's, in different entries, so each
entry has a sound copy. The cut logs elect a leader at once, and the invoice seals short, with a clean `status`. The control flips only n1's bit. It needs root."""
from machines import *

def main():
    own_network()
    with OwnDisks("--windows", "2s,10s", "--lateness", "20s", "--grace", "1s", "--logs", "1", heap="384m") as c:
        c.stop(3); time.sleep(20); at = time.time() + 10; start = int(at) // 10 * 10
        for batch in range(20): c.send([event("acme", at=at) for _ in range(300)]); c.send([event(f"mark-{batch}-")])
        c.power_cut([1, 2])
        for n, mark in ((1, b"mark-4-"), (2, b"mark-9-"))[:1 if CONTROL else 2]:
            file, = [f for f in glob.glob(f"{c.data(n)}/logs/partition-0/log/*/current/log_*") if mark in open(f, "rb").read()]
            flip(file, open(file, "rb").read().index(mark))
        for n in (1, 2, 3): c.start(n)
        status = c.settle()
        reply = until(lambda: (lambda code, r: code == 200 and r.get("sealed") and r)(*c.ask(f"/v1/tenants/acme/usage?from={iso(start)}&to={iso(start + 10)}")), 90, "a sealed invoice")
        say("warnings:", [w for w in c.status().get("warnings", []) if "present rate" not in w], "status:", reply["status"])
        return "6000 billed", f"{sum(row['count'] for row in reply['adjusted_totals'])} billed"
run(main)
