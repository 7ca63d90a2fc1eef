"""Other tenants send late events all the time, and a dashboard reads one tenant's levels over unsealed windows. Nothing is stuck.
It counts the 503s with one owner, and with two. The control sends no late events."""
from kit import *
import collections, random, threading
def main():
    c = Cluster("c", "--windows", "2s,10s", "--lateness", "60s", "--grace", "1s", "--meters", meters(LEVEL)); c.ok("deploy", "v2", "--meters", meters(LEVEL))
    t = ceil(c.log_time(), 10); need(c.send([vm("a", 8, t)]) == ["accepted"], "accepted"); done = threading.Event()
    c.ok("ramp", "set", "v2", "100", "--at", iso(t + 24))
    def traffic():
        while not done.wait(.1): c.call("/v1/events", [event(f"t{i}", at=time.time() - (0 if CONTROL else random.uniform(0, 55))) for i in range(200)])
    threading.Thread(target=traffic, daemon=True).start(); refused = {}
    for name, a in ("one owner", t + 6), ("two owners", t + 26):
        until(lambda: usage(c, a, a + 8)[1].get("status") == "final", 60, "final"); codes, end, last = collections.Counter(), time.time() + 18, None
        while time.time() < end:
            code, reply = usage(c, a, a + 8, node=random.randrange(3)); codes[code] += 1; time.sleep(.03)
            if code != 200: last = reply
        say(name, dict(codes), last, c.status()["stuck"]); refused[name] = codes[503]
    done.set(); return dict.fromkeys(refused, 0), refused
run(main)
