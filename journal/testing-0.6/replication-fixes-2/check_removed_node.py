"""A node is drained, stopped and removed. Its machine boots with the service enabled. It stays out, but must then either serve or not be ready.
--control: it is drained, and not removed."""
from machines import *
def main():
    c = Cluster(*FAST, "--logs", "1", heap="320m"); c.env["SWITCHYARD_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1"
    with c:
        c.start(4); until(lambda: c.call(4, "/readyz")[0] == 200, 60, "n4 joins"); time.sleep(3); c.command("drain", "n4")
        now = time.time(); start = int(now) // 10 * 10; c.send([event("acme", at=now)])
        until(lambda: c.settled() and not any(4 in on for on in c.placement().values()), 60, "n4 is empty"); c.stop(4)
        if not CONTROL: until(lambda: c.cli("remove", "n4").returncode == 0, 30, "remove")
        c.power_off(4); c.start(4); until(lambda: c.call(4, "/healthz")[0] == 200, 60, "n4 starts"); time.sleep(20)
        got = {path: c.call(4, path, body) for path, body in (("/readyz", None), ("/v1/events", [event("acme")]), ("/v1/status", None), (f"/v1/tenants/acme/usage?from={iso(start)}&to={iso(start + 10)}", None))}
        for path, reply in got.items(): say(path, str(reply)[:260])
        say("members:", [n["name"] for n in c.status([1])["nodes"]], "warnings:", c.status([1]).get("warnings"), c.status([4]).get("warnings"))
        bad = got["/readyz"][0] == 200 and any(code != 200 for code, _ in got.values())
        return "it serves, or is not ready", "it is ready, and refuses calls" if bad else "it serves, or is not ready"
run(main)
