"""Lists a meter's events with a tenant's token after patches, a retirement and a restart. Then gives a token for its name in several ways,
and looks for it in the nodes' files."""
from kit import *
def main():
    def on(*types): return ["--meters", meters(*[{"name": "api", "type": t} for t in types])]
    c = Cluster("c", *SMALL, *on("a", 'b "é"&x')); t0 = c.log_time(); got = {}
    def token(name, *more): return c.json("token", "create", name, "--role", "read", *more)["token"]
    def send(kind, value): need(c.send([event("acme", kind, c.log_time(), value=value), event("other", kind, c.log_time())]) == ["accepted"] * 2, "accepted")
    own = token("acme", "--tenant", "acme")
    def listed():
        done = subprocess.run(["./switchyard", "events", "--url", f"http://127.0.0.1:{c.ports[2]}", "--tenant", "acme", "--from", iso(t0), "--to", iso(c.log_time() + 1), "--meter", "api"],
                              env=dict(os.environ, SWITCHYARD_TOKEN=own), capture_output=True, text=True); say(done.stderr)
        return sum(json.loads(line)["event"]["data"]["value"] for line in done.stdout.splitlines())
    send("a", 1); send('b "é"&x', 10); c.ok("patch", "v1", *on("c")); send("c", 100); c.ok("deploy", "v2", *on("d")); c.ok("ramp", "set", "v2", "100"); send("d", 1000)
    ways = {"revoke": lambda t: ["token", "revoke", t], "revoke with a space": lambda t: ["token", "revoke", t + " "], "create": lambda t: ["token", "create", t, "--role", "read"]}
    for n, (way, command) in enumerate(ways.items()):
        t = token(f"t{n}"); done = c.cli(*command(t)); say(way, done.returncode, done.stderr.replace(t, "<TOKEN>")[:200])
        got[way] = sum(t.encode() in p.read_bytes() for p in pathlib.Path(c.dir).rglob("*") if p.is_file() and ("control" in str(p) or p.suffix == ".log"))
    until(lambda: c.cli("retire", "v1").returncode == 0, 60, "retire", 2); c.ok("down"); c.ok("up"); c.load(); got["listed"] = listed()
    return {**dict.fromkeys(ways, 0), "listed": 1111}, got
run(main)
