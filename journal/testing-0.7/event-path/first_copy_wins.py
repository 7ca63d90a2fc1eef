"""A request has each identity twice, far apart and with other amounts. The first must win. $ROOT names another release."""
import pathlib, sys; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / "testing-0.6/core-5"))
from rig import *
import collections, random

def main():
    c, r, wrong = Cluster("c", "--lateness", "2m", root=os.environ.get("ROOT", ".")), random.Random(1), collections.Counter()
    end = time.time() + 35
    while time.time() < end:
        pad, n, backfill = r.choice([0, 2000, 6000]), r.choice([20, 150]), r.random() < .3
        first = [event("acme", pad=os.urandom(pad).hex()) for _ in range(n)]
        second = [{**each, "data": {**each["data"], "value": 2}} for each in first]
        code, reply = c.call("/v1/events" + "?backfill=true" * backfill, first + second, r.randrange(3))
        if code != 200: continue
        wrong["requests"] += 1
        wrong[f"{n} events of {2 * pad} bytes, backfill={backfill}"] += sum(each["status"] == "accepted" for each in reply["results"][n:])
    say(dict(wrong)); need(wrong.pop("requests", 0) > 10, "too few requests")
    return "0 second copies win", f"{sum(wrong.values())} second copies win"
run(main)
