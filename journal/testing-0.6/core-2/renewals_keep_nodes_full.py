"""Nodes have room for 3,000 identities (a setting for tests), and --remember is 20s. A burst fills them once. A sender that stamps each attempt anew
retries one request every second, as its 503 asks: 500 events that have counted, and one new. Each attempt renews 500 identities, with no check of room,
so the nodes stay full for as long as it retries, which is as long as they are full. No tenant gets an event in.
--control: the retries keep their time."""
from machines import *
def main():
    c = Cluster(*FAST, "--max-future", "5s", "--remember", "20s", "--logs", "1", heap="384m"); c.env["SWITCHYARD_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1 -Dswitchyard.mostIdentities=3000"
    with c:
        def held(): return re.search(r"^switchyard_identities(?:\{.*\})? (\S+)", c.ask("/metrics")[1]["text"], re.M).group(1)
        request = [event("acme") for _ in range(500)]; c.send(request); c.send([event("burst") for _ in range(2600)])
        until(lambda: c.ask("/v1/events", [event("other")])[0] == 429, 20, "full nodes"); request.append(event("acme")); began = time.time()
        for attempt in range(999):
            code = c.ask("/v1/events?backfill=true", request if CONTROL else [dict(e, time=iso(time.time())) for e in request])[0]
            other = c.ask("/v1/events", [event("other")])[0]; over = other == 200 or time.time() - began > 85
            if attempt % 10 == 0 or over: say(f"after {time.time() - began:.0f} s: the retry gets {code}, another tenant {other}; a node holds {held()}")
            if over: return "room again", "room again" if other == 200 else "still full after four times --remember"
            time.sleep(1)
run(main)
