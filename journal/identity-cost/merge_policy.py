"""How often each identity is read to merge tables, by rule. Prints growing/steady reads, and the mean number of tables."""
import math


def cheapest(sizes, most):
    """The first rule: the fewest identities read for each table saved, and the oldest of those about as good."""
    best, best_cost = None, math.inf
    for first in range(len(sizes)):
        total = sizes[first]
        for last in range(first + 1, len(sizes)):
            total += sizes[last]
            if total > most:
                break
            cost = total / (last - first)
            if cost <= (best_cost if best and best[0] == first else 0.75 * best_cost):
                best, best_cost = (first, last + 1), cost
    return best


def least_lopsided(sizes, most):
    """The run in which the largest table grows most, and the oldest of those about as good."""
    best, best_gain = None, 0
    for first in range(len(sizes)):
        total = largest = sizes[first]
        for last in range(first + 1, len(sizes)):
            total += sizes[last]
            largest = max(largest, sizes[last])
            if total > most:
                break
            gain = total / largest
            if gain >= (best_gain if best and best[0] == first else 1.25 * best_gain):
                best, best_gain = (first, last + 1), gain
    return best


def run(rule, limit, generation, horizon):
    tables, read, count = [], [0] * 4, 0
    for step in range(4 * horizon):
        for size in generation:
            tables.append([size])
            while len(tables) > limit(sum(map(len, tables))):
                sizes = list(map(sum, tables))
                first, end = rule(sizes, sum(sizes) / 6)
                read[step // horizon] += sum(sizes[first:end])
                tables[first:end] = [sum(tables[first:end], [])]
        while sum(map(len, tables)) > horizon * len(generation):
            tables[0].pop(0)
            tables = [table for table in tables if table]
        count += len(tables) if step >= horizon else 0
    each = horizon * sum(generation)
    return f"{read[0] / each:.2f}/{sum(read[1:]) / 3 / each:.2f} ({count / 3 / horizon:.0f})"


for rule in cheapest, least_lopsided:
    for name, limit in ("20", lambda n: 20), ("root", lambda n: max(20, min(32, 2.3 * math.sqrt(n)))):
        loads = ([5], 60), ([6, 1], 60), ([6, 4], 60), ([6, 4], 120), ([1], 800)
        print(rule.__name__, name, *(run(rule, limit, *load) for load in loads), sep="\t")
