"""Requests within the limits whose blocks are as large or as varied as can be. Through any node, each event must be accepted and come back whole."""
import pathlib, sys; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "testing-0.6/core-5"))
from rig import *
import collections, itertools, random, urllib.parse

r, serial = random.Random(1), itertools.count()
CHARS = [chr(c) for c in range(35, 127) if chr(c) != "\\"]
def name(width):
    n = next(serial); return "".join(CHARS[n // len(CHARS) ** i % len(CHARS)] for i in range(width))
def nest(depth, leaf, key): return {key(): nest(depth - 1, leaf, key)} if depth else leaf
SHAPES = {  # How many events, and the fields of each.
    "thousands of new keys": (40, lambda i: {"data": {name(3): 1 for _ in range(15000)}}),
    "the same keys, other kinds": (40, lambda i: {"data": {f"{k:x}": r.choice([1, 1.5, 1.25, "a", True, "0123456789", None, [], {}]) for k in range(6000)}}),
    "a few new keys": (20000, lambda i: {"data": {name(3): i for _ in range(6)}}),
    "long new keys": (600, lambda i: {"data": {name(3) * 70: "x" for _ in range(30)}}),
    "deep": (300, lambda i: {"data": {name(3): nest(28, 1, lambda: name(2)) for _ in range(20)}}),
    "one large among small": (9000, lambda i: {"data": {"k": "x" * 120000} if i % 3000 == 7 else {}}),
    "one wide among small": (9000, lambda i: {"data": {name(3): 1 for _ in range(7000)} if i % 3000 == 7 else {"value": 10 ** 17 * (i % 2)}}),
    "long repeated words": (100, lambda i: {"data": {f"k{k}": "word-" * 12 + str(k) for k in range(900)}}),
    "new hex patterns": (8000, lambda i: {"data": {f"k{k}": name(2) + "-" + uuid.uuid4().hex[:r.randrange(8, 32)] + name(1) for k in range(8)}}),
    "longest names": (1500, lambda i: {"id": name(4) * 256, "source": name(4) * 256}),
    "ids of each length": (8000, lambda i: {"id": name(3) + "-" + r.choice("0aAZ_é") * (i % 500)}),
    "wide amounts": (30000, lambda i: {"data": {"value": r.getrandbits(r.choice([3, 62, 63, 64, 120])) * r.choice([1, -1])}}),
    "100,000 tiny": (100000, lambda i: {"id": name(3), "data": {}}),
}

def main():
    c, wrong = Cluster("c", "--windows", "10s", "--lateness", "10m", "--grace", "1s", "--logs", "1", root=os.environ.get("ROOT", "."), heap="1g"), []
    for number, (shape, (events, fields)) in enumerate(SHAPES.items()):
        tenant, at, sent = f"t{number}", int(time.time()), []
        for node, offset in [(0, 0), (1, 0), (2, 0), (number % 3, 20), ((number + 1) % 3, -900)]:
            batch = [{"id": uuid.uuid4().hex[:12], "source": "s", "subject": tenant, "type": "m", "time": iso(at + offset), **fields(i)} for i in range(events if offset == 0 else events // 4)]
            text, began = json.dumps(batch, separators=(",", ":"), ensure_ascii=False).encode(), time.time()
            while (reply := c.call("/v1/events", text, node, timeout=60))[0] in (0, 429, 503) and time.time() < began + 40: time.sleep(.5)
            got = collections.Counter(each.get("reason", each["status"]) for each in reply[1]["results"]) if "results" in reply[1] else {str(reply)[:200]: 1}
            if set(got) - ({"too_late"} if offset < 0 else {"accepted", "duplicate"}): wrong.append((shape, node, offset, dict(got), str(reply)[:200]))
            if offset >= 0: sent += batch
        listed, after = [], ""
        while True:
            code, page = c.call(f"/v1/tenants/{tenant}/events?from={iso(at)}&to={iso(at + 30)}{after}", timeout=60)
            need(code == 200, str(page))
            listed += [each["event"] for each in page["events"]]
            if not page.get("next"): break
            after = "&after=" + urllib.parse.quote(page["next"])
        seen = lambda all_: sorted(((e["id"], e["source"], json.dumps(e.get("data") or {})) for e in all_))
        if seen(listed) != seen(sent): wrong.append((shape, "listed otherwise", len(listed), len(sent)))
        say(shape, len(sent), [each for each in wrong if each[0] == shape] or "holds")
    return [], [each[:3] for each in wrong]
run(main)
