"""Arithmetic only: how uneven the logs are under one Zipf distribution, and what each way to widen a tenant would cost."""
import numpy as np

random = np.random.default_rng(1)


def hottest(logs, tenants, shards):
    """Each figure is the fullest log over the mean."""
    weights = 1 / np.arange(1, tenants + 1)
    shares = np.bincount(random.integers(0, 4096, tenants), weights / weights.sum(), 4096)
    usual = max(1, min(4, logs // 12))

    def homes(bucket, ways, step=1):
        return (bucket + np.arange(ways) * (logs // step) // ways * step) % logs

    def load(homes_of):
        total = np.zeros(logs)
        for bucket, share in enumerate(shares):
            where = homes_of(bucket)
            np.add.at(total, where, share / len(where))
        return total * logs

    def wide(bucket, step):
        wanted = 2 ** int(np.ceil(np.log2(max(1, 10 * logs * shares[bucket]))))
        return homes(bucket, min(logs // step, max(usual, wanted)), step)

    def by_meter(bucket):
        return np.concatenate([homes(bucket + shards * random.integers(logs), usual, shards) for _ in range(4)])

    def halved_at_splits(bucket):
        where, count = np.array([bucket % 3]), 3
        while count < logs:
            hot = 10 * 2 * count * shares[bucket] > len(where)
            where = np.concatenate([where, where + count]) if hot else where + count * random.integers(2, size=len(where))
            count *= 2
        return where

    today = load(lambda bucket: homes(bucket, usual))
    ancestors = [{log} for log in range(logs)]
    for bucket in range(4096):
        old, new = homes(bucket, usual), wide(bucket, shards)
        for way, log in enumerate(new):
            ancestors[log].add(old[way * len(old) // len(new)])
    return [
        today.max(),
        load(lambda bucket: wide(bucket, 1)).max(),
        load(lambda bucket: wide(bucket, shards)).max(),
        load(by_meter).max(),
        load(halved_at_splits).max() if shards == 1 else np.nan,
        max(today[list(old)].sum() for old in ancestors),
    ]


print("logs shards | today, widened, widened within a shard, four meters apart, halved at splits, identities if copied")
for logs, tenants, shards in [(12, 40_000, 1), (48, 40_000, 1), (192, 400_000, 1), (960, 400_000, 48), (960, 400_000, 8)]:
    print(logs, shards, "|", np.median([hottest(logs, tenants, shards) for _ in range(9)], axis=0).round(1))
