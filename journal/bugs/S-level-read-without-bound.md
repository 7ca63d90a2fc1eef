# A read of levels asked the ledger for a million windows in one call

**Found by** profiling the simulator. Seeds 430, 684 and 1154 passed, but took 12 to 40 s each, and 430 filled a heap of 1 GB. Each has levels and an outage of 30 days. No number was wrong.

**Cause.** A long read goes in stretches of 2,048 windows, and each leaves a checkpoint for the next. If the next did not find it, the read asked for all the rest at once. That happened in two ways.

1. A window in the stretch had not sealed, so no checkpoint could be left. A read of a sealed span then fetched everything, only to be refused for that window.
2. A later checkpoint had been outdated by a backfill. The plan then went back to before the backfill's time, past every checkpoint that had been left since and had the backfill in it. This also made ordinary reads longer than they had to be.

**Fix.** The plan goes back one checkpoint at a time. A sealed span is refused at the first stretch that has not sealed. No call asks for more than 2,048 windows, and the read keeps none of them.

| CPU of one seed, in a new JVM with only C1 and 1 GB, on busy cores | Before | With the refusal and the bound | With all three |
| --- | --- | --- | --- |
| 684 | 32 s | 7 s | |
| 430 | No result after 419 s, mostly collecting | Stopped after 52 s | 12 s |

**Cost.** One small call to the ledger for each outdated checkpoint, of which a node keeps eight for a tenant and eight for its bucket.

**Left.** While an old window stays unsealed, a read of an unsealed span still goes through every window since, empty ones too.

**Wrong guess.** That the checker was quadratic. It had under 1% of seed 430's time.

**Test.** `LongLevelReadTest`.
