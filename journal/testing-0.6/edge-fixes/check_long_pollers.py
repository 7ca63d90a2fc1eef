"""A check: 150 long-pollers of /v1/adjustments, on three tokens and a small heap, each see every adjustment once. The control has three."""
import collections, re
from concurrent.futures import ThreadPoolExecutor
from rig import *
N, ALL = 3 if CONTROL else 150, 2000
def main():
    c = Cluster("c", *FAST, heap="384m")
    tokens = [re.search(r"sy_\w+", c.ok("token", "create", f"r{i}", "--role", "read").stdout).group(0) for i in range(3)]
    codes, end = [], time.time() + 40
    def poll(i):
        after, seen = 0, []
        while len(seen) < 2 * ALL and time.time() < end:
            code, page = c.call(f"/v1/adjustments?after={after}&limit=10000&wait=5s", token=tokens[i % 3]); codes.append(code)
            if code != 200: time.sleep(.5); continue
            seen += [a["meter"] for a in page["adjustments"]]; after = page["next"]
        need(len(seen) >= 2 * ALL, f"a poller ran out of time: {len(seen)} {collections.Counter(codes)} {str(page)[:200]}")
        return sorted(seen) == sorted(f"m{k}" for k in range(ALL) for size in ("2s", "10s"))
    with ThreadPoolExecutor(N) as pool:
        results = pool.map(poll, range(N))
        for k in range(0, ALL, 500):
            time.sleep(1); c.send([event(f"t{j % 20}", f"m{j}", time.time() - 3600) for j in range(k, k + 500)], backfill=True)
        right = sum(results)
    say(collections.Counter(codes))
    return f"{N} exact", f"{right} exact"
run(main)
