#!/usr/bin/env python3
"""Says what the slowest requests of a trace's last 20 s met, and what the p99 is without each cause. Usage: tail.py PREFIX"""
import collections, glob, re, sys

spans = collections.defaultdict(list)
for name in glob.glob(sys.argv[1] + "*"):
    for line in open(name):
        if pause := re.match(r"\[(\d+)ms\].*Total: (\d+)", line):
            spans["pause"] += [(int(pause[1]), int(pause[2]) / 1e6)] * (int(pause[2]) > 1e6)
        else:
            kind, end, us = line.split()
            spans[kind].append((int(end), int(us) / 1000))
last = max(spans["deliver"])[0] - 500
spans = {kind: [s for s in found if last - 20000 < s[0] < last] for kind, found in spans.items()}


def quantiles(found):
    ms = sorted(s[1] for s in found) or [0]
    return f"{len(found)} " + "/".join(f"{ms[int(len(ms) * q)]:.1f}" for q in (0.5, 0.9, 0.99, 0.99999))


def during(span):
    return range(span[0] - int(span[1]), span[0] + 1)


print("; ".join(f"{kind} {quantiles(found)}" for kind, found in sorted(spans.items())))
spans["tick"] = [(second * 1000 + 30, 30) for second in range(last // 1000 - 21, last // 1000 + 1)]
left = sorted(spans["deliver"], key=lambda s: -s[1])
slow_ms = left[len(left) // 50][1]
for kind, least_ms in ("pause", 0), ("apply", 0), ("judge", 0), ("turn", 0), ("tick", 0), ("piece", 0), ("roll", 0), ("sync", 4):
    busy = {ms for span in spans.get(kind, []) if span[1] > least_ms for ms in during(span)}
    met = [s for s in left if not busy.isdisjoint(during(s))]
    left = [s for s in left if busy.isdisjoint(during(s))]
    print(f"{kind}: met {quantiles(met)}, {sum(s[1] > slow_ms for s in met)} of the slowest 2%; left {quantiles(left)}")
