"""A guarded ramp allows only cuts, with --expect-diff seats=-100%..0%. Its candidate passes over an event of a `latest` meter, so the period
keeps an earlier, higher value: 500 seats where the base gives 5. In the control the bounds are -99%..0%, and the guard puts it right."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    meter = {"name": "seats", "type": "m", "aggregate": "latest"}
    for name, meters in ("v1", [meter]), ("v2", [{**meter, "where": {"tier": "paid"}}]): json.dump(meters, open(f"{rig.tmp}/{name}.json", "w"))
    c = Cluster(rig, *FAST, "--meters", rig.tmp + "/v1.json")
    c.must("deploy", "v2", "--meters", rig.tmp + "/v2.json")
    start = time.time() // 10 * 10
    c.must("ramp", "start", "v2", "--steps", "50,100", "--over", "1h", "--first", "acme", "--allow-unseen", "--expect-diff", f"seats=-{99 if CONTROL else 100}%..0%")
    def moved():
        c.call("/v1/events", [event("acme", value=500, tier="paid")])
        reply = c.call(f"/v1/windows/10s/{iso(time.time() // 10 * 10 - 10)}")[1]
        return isinstance(reply, dict) and any(row["owner"] == "v2" for row in reply.get("totals", []))
    until(moved, 120, "v2 to own a large window", .7)
    last = time.time() // 10 * 10 + 10
    c.send([event("acme", at=last, value=5, tier="trial")]); c.await_sealed(10, last)
    got = json.loads(c.must("export", "--from", iso(start), "--to", iso(last + 10), "--format", "jsonl", "--wait", "30s"))["value"]
    return int(got) > 5, f"expected: at most the base's 5 seats; got: {got}"
main(body)
