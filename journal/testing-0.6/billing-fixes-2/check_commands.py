#!/usr/bin/env python3
"""A refused `restate` binds no level. No request for one tenant ends a restatement of all. A patch during a restatement leaves
the bills fitting its exit. A resent command gets its first answer, also from another leader."""
from books import *
def main():
    job = priced(); c = Cluster("c", *FAST, "--jar", job); got = {}
    at = c.log_time(); start = at // 10 * 10; span = ["restate", "--from", iso(start), "--to", iso(start + 10)]
    sent(c, [event("a", at=at, value=25, slow=True, bad=True) for _ in range(4)] + [event("b", at=at, value=100)])
    def meters(key):
        path = f"{tmp()}/{key}.json"; json.dump([{"name": "vm", "type": "vm", "aggregate": "level", "key": key}], open(path, "w")); return path
    c.ok("deploy", "v2", "--jar", job, "--set=price=2", "--set=ms=2500"); c.ok("deploy", "v3", "--jar", job, "--set=price=3")
    c.ok("deploy", "lv", "--meters", meters("one")); c.sealed(10, start)
    got["refused"] = [shown(c, *a).returncode for a in [("restate", "--from", iso(start + 600), "--to", iso(start + 610), "--with", "lv"),
        (*span, "--with", "lv", "--tenant", "nobody"), ("patch", "lv", "--meters", meters("two"))]]
    bills = lambda: [invoice(c, t, start, start + 10, 10, 20)["m"] for t in "ab"]
    c.ok(*span, "--with", "v1")
    first = meanwhile(c, *span, "--with", "v2"); time.sleep(4)
    rivals = [meanwhile(c, *span, "--tenant", "b", *more) for more in (["--with", "v3"], ["--abandon"], ["--with", "v3", "--later-backfills"])]
    got["rivals"] = [r.result().returncode for r in rivals], first.result().returncode, bills()
    c.ok(*span, "--with", "v1")
    first = meanwhile(c, *span, "--with", "v2"); time.sleep(4); c.ok("patch", "v2", "--set=price=7")
    code = first.result().returncode; got["patched"] = bills() == [{0: 200, 1: 100, 3: 100}.get(code)] * 2
    got["then"] = shown(c, *span, "--with", "v3", "--tenant", "b").returncode, bills()
    body = {"command": "retire", "version": "v2"}; path = "/v1/commands?revision=%d" % c.status()["revision"]; one = c.call(path, body); say(one)
    name = next(g["leader"] for g in c.status()["groups"] if "control" in g.values()); leader = [p["name"] for p in c.info()["processes"]].index(name)
    c.signal(leader, signal.SIGKILL); time.sleep(5)
    two = c.call(path, body, (leader + 1) % 3); say(two); got["resent"] = one[0], one == two
    return {"refused": [1, 1, 0], "rivals": ([1, 1, 1], 0, [200, 200]), "patched": True, "then": (0, [100, 300]), "resent": (200, True)}, got
run(main)
