"""Compares the minutes with and without senders' choice: `compare.py HH:MM HH:MM SPANS.jsonl...`, from `load --spans`.

Each 10 s takes the middle sender's figure, so that one sender's own stall does not count. A minute's first span is left
out, since the senders are then moving their connections.
"""
import collections
import gzip
import json
import statistics
import sys
from datetime import datetime, timedelta

first, until, *paths = sys.argv[1:]
spans = collections.defaultdict(list)
for path in paths:
    for span in map(json.loads, gzip.open(path) if path.endswith(".gz") else open(path)):
        middle = datetime.fromisoformat(span["end"][:19]) - timedelta(seconds=5)
        if first <= f"{middle:%H:%M}" < until and middle.second >= 10 and span["figures"].get("ack"):
            spans[f"{middle:%H:%M}", span["choosing"], middle.second // 10].append(span)


def ack(senders, figure):
    return statistics.median_low(span["figures"]["ack"][figure] for span in senders)


def line(name, chosen):
    p99s = sorted(ack(senders, "p99_ms") for senders in chosen)
    every = [span for senders in chosen for span in senders]
    hedged = sum(span["phases"]["hedged"] for span in every) / sum(span["phases"]["requests"] for span in every)
    rate = sum(span["figures"]["events_per_s"] for span in every) / len(chosen)
    print(f"{name:10} {rate:11,.0f}/s  median {statistics.median(ack(senders, 'p50_ms') for senders in chosen):5.0f}"
          f"  p99 least {p99s[0]:5.0f} typical {statistics.median(p99s):5.0f} worst {p99s[-1]:5.0f}"
          f"  over 250 ms {sum(p99 > 250 for p99 in p99s)} of {len(p99s)}  hedged {hedged:.1%}")
    return every


for minute, choosing in sorted({key[:2] for key in spans}):
    line(f"{minute} {'on' if choosing else 'off'}", [senders for key, senders in spans.items() if key[0] == minute])
for choosing in sorted({key[1] for key in spans}):
    every = line("all on" if choosing else "all off", [senders for key, senders in spans.items() if key[1] == choosing])
    for column in ("typical_ms", "slowest_ms"):
        means = {phase: statistics.mean(span["phases"][column][phase] for span in every) for phase in every[0]["phases"][column]}
        print(f"  {column}:", ", ".join(f"{phase} {ms:.1f}" for phase, ms in means.items()))
    last = collections.Counter()
    for span in every:
        last.update({(node["node"], node["phase"]): node["percent"] / len(every) for node in span["phases"]["last"]})
    print("  last:", ", ".join(f"{node} in {phase} {percent:.0f}%" for (node, phase), percent in last.most_common(6)))
