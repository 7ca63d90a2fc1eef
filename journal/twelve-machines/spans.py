"""Prints each 10 s of a run, or sums up a part of it: `spans.py [FROM UNTIL] SPANS.jsonl...`, from the senders' `load --spans`.

An ack's figures are the middle sender's, so that one sender's own stall does not count. The last column is the worst sender's p99.
"""
import collections
import gzip
import json
import statistics
import sys

paths = [arg for arg in sys.argv[1:] if ".jsonl" in arg]
start, end = [arg for arg in sys.argv[1:] if arg not in paths] or ("", "~")
# Senders begin together, so their n-th spans are the same 10 s, give or take a second.
rows = []
for senders in zip(*([json.loads(line) for line in (gzip.open if path.endswith(".gz") else open)(path)] for path in paths)):
    figures = [span["figures"] for span in senders]
    acks = [each.get("ack") or {"p50_ms": 1e4, "p99_ms": 1e4} for each in figures]
    finals = [each["time_to_final"]["max_ms"] for each in figures if each.get("time_to_final")]
    if start < senders[0]["end"][11:19] <= end:
        rows.append({"end": senders[0]["end"][11:19], "rate": sum(each["events_per_s"] for each in figures),
                     "median": statistics.median_high(ack["p50_ms"] for ack in acks),
                     "p99": statistics.median_high(ack["p99_ms"] for ack in acks), "worst": max(ack["p99_ms"] for ack in acks),
                     "final": statistics.median_high(finals) if finals else None, "phases": [span.get("phases") for span in senders]})

if not start:
    print("end         events/s  median    p99  final  worst")
    for row in rows:
        print(f"{row['end']} {row['rate']:11,} {row['median']:7.0f}{row['p99']:7.0f}{row['final'] or 0:7.0f}{row['worst']:7.0f}")
    sys.exit()

p99s = sorted(row["p99"] for row in rows)
finals = sorted(row["final"] for row in rows if row["final"] is not None) or [0]
print(f"{statistics.mean(row['rate'] for row in rows):,.0f} events/s; ack median {statistics.median(row['median'] for row in rows):.0f} ms;"
      f" p99 typical {statistics.median(p99s):.0f}, 90% {p99s[len(p99s) * 9 // 10]:.0f}, worst {p99s[-1]:.0f};"
      f" of {len(rows)} spans, {', '.join(f'{sum(p99 > ms for p99 in p99s)} over {ms}' for ms in (100, 250, 1000))};"
      f" final: median {statistics.median(finals):.0f}, worst {finals[-1]:.0f}")
phases = [each for row in rows for each in row["phases"] if each and each["typical_ms"]]
for column in ("typical_ms", "slowest_ms") if phases else ():
    print(f"  {column}:", ", ".join(f"{phase} {statistics.median(each[column][phase] for each in phases):.1f}" for phase in phases[0][column]))
