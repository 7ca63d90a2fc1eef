"""In the middle of a body of NDJSON, an event of many lines is cut just after an indented line that quotes another event. In the control it is cut a line later."""
from edges import *
def body(rig):
    c = Cluster(rig, "--windows", "2s", "--lateness", "2s", "--grace", "1s"); t = time.time()
    many = json.dumps(event("@", quotes=["Q"]), indent=1).replace('"Q"', json.dumps(event("@", value=1000))).split("\n")
    sound = lambda: [json.dumps(event("@")) for _ in range(5)]; text = "\n".join(sound() + many[:-3 + CONTROL] + sound()) + "\n"
    status, reply = c.call("/v1/events?backfill=true", text.replace("@", "http"), kind="application/x-ndjson"); say(status, [each["status"] for each in reply["results"]])
    open(rig.tmp + "/e.jsonl", "w").write(text.replace("@", "file")); done = c.cli("send", rig.tmp + "/e.jsonl", "--backfill"); say(done.returncode, done.stdout, done.stderr[-400:])
    open(rig.tmp + "/f.jsonl", "w").write("\n".join(sound()[:1] + many[:-1] + sound())); done = c.cli("send", rig.tmp + "/f.jsonl", "--backfill"); say("as second event:", done.returncode, done.stdout, done.stderr[-400:])
    got, sent = (billed(c, tenant, 2, t, t + 2)[1] for tenant in ("http", "file"))
    return got != 10, f"expected: 10; got: {got}, and {sent} by `send`"
main(body)
