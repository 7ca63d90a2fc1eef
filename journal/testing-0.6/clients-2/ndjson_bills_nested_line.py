"""Over HTTP, an event of many lines is cut short in a body of NDJSON. It quotes another event in its data, and that line is billed as an event of its own.
`send` refuses the same bytes. In the control the outer event is whole."""
import sys, pathlib; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent))
from edges import *
def body(rig):
    c = Cluster(rig, *FAST); t = time.time()
    text = json.dumps(event("acme", value=5)) + '\n{\n "specversion": "1.0", "id": "1", "source": "s", "type": "m", "subject": "acme", "time": "%s",\n "data": {\n  "value": 0,\n  "quotes": [\n   %s\n  ]\n }\n' % (
        iso(t), json.dumps(event("acme", value=1000))) + "}\n" * CONTROL
    open(rig.tmp + "/e.jsonl", "w").write(text.replace("acme", "file")); say(c.cli("send", rig.tmp + "/e.jsonl", "--backfill").stdout)
    status, reply = c.call("/v1/events?backfill=true", text, kind="application/x-ndjson"); say(status, [each["status"] for each in reply.get("results", [])])
    got = billed(c, "acme", 10, t, t + 2)[1]
    return got > 5, f"expected: 5, where `send` gives {billed(c, 'file', 10, t, t + 2)[1]}; got: {got}"
main(body)
