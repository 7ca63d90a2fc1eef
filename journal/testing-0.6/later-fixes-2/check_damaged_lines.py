"""Bodies of NDJSON with sound events, lines that lack their end or start, and damaged events of many lines that quote an event. Each is given to HTTP and to `send`."""
from edges import *
import random, collections
def body(rig):
    c = Cluster(rig, *FAST); rnd = random.Random(1); t = time.time(); sound = collections.Counter()
    for kind in ("ends", "starts", "whole", "lastline", "anyline"):
        lines = []
        for _ in range(300):
            for _ in range(rnd.choice([1, 1, 2])): lines.append(json.dumps(event("@" + kind))); sound[kind] += 1
            text = json.dumps(event("x", note="é}"), ensure_ascii=False, separators=(",", ":"))
            many = json.dumps(event("x", quotes=["Q"] * rnd.choice([1, 2])), indent=1).replace('"Q"', json.dumps(event("@" + kind, value=10 ** 6))).split("\n")
            lines += {"ends": [text[:rnd.randrange(1, len(text))]], "starts": [text[rnd.randrange(1, len(text)):]], "whole": ["oops"] + many, "lastline": many[:-1], "anyline": many[:rnd.randrange(1, len(many))]}[kind]
        text = "\r\n".join(lines); say(kind, c.call("/v1/events?backfill=true", text.replace("@", "http-").encode(), kind="application/x-ndjson")[0])
        open(rig.tmp + "/e.jsonl", "w").write(text.replace("@", "send-")); c.cli("send", rig.tmp + "/e.jsonl", "--backfill")
    end = time.time(); got = {(kind, road): divmod(billed(c, f"{road}-{kind}", 10, t, end)[1], 10 ** 6) for kind in sound for road in ("http", "send")}
    got = {key: (nested, sound[key[0]] - n) for key, (nested, n) in got.items()}
    return any(sum(got[kind, "http"]) > sum(got[kind, "send"]) for kind in sound), f"(nested billed, sound refused): {got}"
main(body)
