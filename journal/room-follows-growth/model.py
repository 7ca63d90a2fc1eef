#!/usr/bin/env python3
"""How much of a cluster's disk is used when the first node reaches its reserve, under each way of placing replicas.

Every log has one replica in each of three zones, so a zone is a packing problem of its own, and the worst one counts.
"""
import random
import statistics

SEEDS = 40
LEAST_GAIN = 0.02


def logs_of(count, rng, parts):
    """Rates around 1. Widening keeps them under 1.7, and they give 60 nodes the spread that the full-size run had."""
    rates = [min(1.7, rng.lognormvariate(0, 0.33)) for _ in range(count)]
    while parts > 1:
        shares = [rng.uniform(0.35, 0.65) for _ in rates]
        rates = [rate * part for rate, share in zip(rates, shares) for part in (share, 1 - share)]
        parts //= 2
    return rates


def even_out(nodes, room, swaps):
    """Relieves the fullest node that can be, until none can. Returns how many replicas were copied."""
    mean = sum(map(sum, nodes)) / sum(room)
    fill = lambda node, more=0: (sum(nodes[node]) + more) / room[node] / mean
    copies = 0
    while True:
        for giver in sorted((n for n in range(len(nodes)) if fill(n) > 1 + LEAST_GAIN), key=fill, reverse=True):
            options = [
                (max(fill(giver, back - out), fill(taker, out - back)), taker, out, back)
                for taker in range(len(nodes)) if taker != giver
                for out in nodes[giver]
                for back in [0] + (nodes[taker] if swaps else [])
            ]
            after, taker, out, back = min(options, default=(9, 0, 0, 0))
            if after < fill(giver) - LEAST_GAIN:
                for rate, source, target in ((out, giver, taker), (back, taker, giver)):
                    if rate:
                        nodes[source].remove(rate)
                        nodes[target].append(rate)
                        copies += 1
                break
        else:
            return copies


def run(seed, count, disks_gb, way, parts):
    rng = random.Random(seed)
    rates = logs_of(count, rng, parts)
    lasts, total, copies = [], 0, 0
    for _ in range(3):
        disks = [rng.choice(disks_gb) for _ in range(count // 3)]
        room = [disk - min(2, disk / 10) for disk in disks]
        rng.shuffle(rates)
        nodes = [rates[node :: len(disks)] for node in range(len(disks))]
        copies += 0 if way == "counts" else even_out(nodes, room, way == "swaps")
        # The smallest zone bounds what any placement can reach.
        lasts.append((min(r / sum(n) for r, n in zip(room, nodes) if n), sum(disks)))
    used = min(time for time, _ in lasts) * sum(rates) / min(disk for _, disk in lasts)
    return 100 * used, copies / len(rates) / 3


print("| Nodes | Disks, GB | By count | Moves | Moves and swaps | Twice the logs, and both | Share of replicas copied by both |")
print("| --- " * 7 + "|")
for count, disks_gb in [(60, [25]), (60, [25, 40, 60]), (12, [25]), (12, [25, 40, 60]), (6, [25]), (6, [25, 40, 60]), (6, [500, 800, 1200])]:
    cells = []
    for way, parts in [("counts", 1), ("moves", 1), ("swaps", 1), ("swaps", 2)]:
        runs = [run(seed, count, disks_gb, way, parts) for seed in range(SEEDS)]
        cells.append(f"{statistics.median(u for u, _ in runs):.0f} ({min(u for u, _ in runs):.0f})")
        if (way, parts) == ("swaps", 1):
            copied = statistics.median(c for _, c in runs)
    print(f"| {count} | {', '.join(map(str, disks_gb))} | {' | '.join(cells)} | {100 * copied:.0f}% |")
