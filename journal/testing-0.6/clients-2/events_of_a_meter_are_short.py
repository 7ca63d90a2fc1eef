"""`events --meter` with an invoice's meter lists only some of its events, or none: with the tenant's own token, and once a patch has redefined the meter.
The control asks with the operator's token, before the patch."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    def meters(*types):
        path = f"{rig.tmp}/{len(types)}.json"; json.dump([{"name": "api", "type": t} for t in types], open(path, "w")); return path
    c = Cluster(rig, *FAST, "--meters", meters("api", "rest", "grpc")); t = int(time.time())
    c.send([event("acme", kind, t, value=v) for kind, v in (("api", 1), ("rest", 10), ("grpc", 100))]); c.await_sealed(10, t)
    if billed(c, "acme", 10, t, t) != (3, 111): raise Harness("not billed")
    def listed(**how):
        done = c.cli("events", "--tenant", "acme", "--from", iso(t), "--to", iso(t + 2), "--meter", "api", **how); say("exit", done.returncode, repr(done.stderr))
        return sum(json.loads(line)["event"]["data"]["value"] for line in done.stdout.splitlines()) if done.returncode == 0 else "refused"
    token = json.loads(c.must("token", "create", "acme", "--role", "read", "--tenant", "acme", "--json"))["token"]
    by_tenant = listed(token=None if CONTROL else token)
    if not CONTROL: c.must("patch", "v1", "--meters", meters("api", "rest"))
    got = by_tenant, listed()
    return any(each not in (111, "refused") for each in got), f"expected: events that add up to the invoice's 111, or a refusal; got: {got[0]} with the tenant's token, and {got[1]} after the patch"
main(body)
