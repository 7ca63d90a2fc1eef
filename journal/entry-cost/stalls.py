#!/usr/bin/env python3
"""Sums up the last 20 s of load in the files that trace.patch writes. Usage: stalls.py PREFIX"""
import collections, glob, re, sys

spans = collections.defaultdict(list)
for name in glob.glob(sys.argv[1] + "*"):
    for line in open(name):
        if pause := re.match(r"\[(\d+)ms\].*Total: (\d+)", line):
            spans["pause"] += [(int(pause[1]), int(pause[2]) / 1e6)] * (int(pause[2]) > 1e6)
        else:
            kind, end, us = line.split()
            spans[kind].append((int(end), int(us) / 1000))
last = max(spans["answer"])[0] - 500
spans = {kind: [s for s in found if last - 20000 < s[0] < last] for kind, found in spans.items()}
for kind, found in sorted(spans.items()):
    if ms := sorted(s[1] for s in found):
        print(kind, len(ms), "/".join(f"{ms[int(len(ms) * q)]:.1f}" for q in (0.5, 0.9, 0.99, 0.99999)), end="; ")
print("\nThe slowest answers, by their start in the window, and what they met:")
shown = []
for end, ms in sorted(spans["answer"], key=lambda s: -s[1]):
    if len(shown) < 18 and all(abs(end - other) > 100 for other in shown):
        shown.append(end)
        met = {kind: max([m for e, m in found if e > end - ms and e - m < end], default=0) for kind, found in spans.items()}
        print(f"{(end - ms) % 10000:.0f}", *(f"{kind[:3]} {m:.0f}" for kind, m in sorted(met.items()) if m > 3))
