# Never sealing a bad version's rows

**Problem.** The guard rolled a bad candidate back after 11 s, and its large window sealed at 3,000 instead of 300 all the
same. It compared only the smallest windows as of their close, so late events were never compared. And nothing could change
what a version had already committed. Two things were missing: a gate before sealing, and a repair.

## Where the repair's rows come from

| | Replay the log | Keep the base's rows |
| --- | --- | --- |
| Held while a window is unsealed | Its events, on the disks of three replicas | Its rows, in the ledger's memory |
| Measured, on one node | 7.5 GB for the whole data folder with a 4-minute log | 43 MB, beside 31 MB of live rows |
| `--recompute`, command's start to rows in place | 7.6 s, of which 2 s loading the build | 4.1 s |
| Between control's two orders | 4 s | under 1 s |
| Grows with | Events since the oldest unsealed window opened | Rows |
| With `--retain-log 0` | Only by keeping the log anyway | Works |

One run each: 200,000 JSON events/s of the default load, `10s,1m` windows, 1 minute of lateness, so 12 to 24 million events
to replay. With `1m,1h` and 15 minutes the replay is up to 37 times as long. That figure is reasoned, not measured.

The gate needs the base's rows in any case, so the guard repairs with them. A recompute by hand has a build that has seen no
event, so it replays. Both fill a side table and then share one way of putting it in place. A repair replays too, for
windows that opened after the plan, if the log has them.

## What it costs

Two clusters of three nodes ran side by side under that load on one busy 32-core machine, so both had the same noise. Each
figure is busy cores over 60 s, nodes and workers together, with the stock job in both versions.

| | No ramp | The other cluster | Difference |
| --- | --- | --- | --- |
| Neither ramps | 2.17 | 2.24 | 3.5% |
| Guarded, at 50% | 1.95 | 2.16 | 10.9% |
| Guarded, at 100% | 1.86, 1.92 | 2.09, 2.17 | 12.5%, 12.7% |

About a quarter of the extra at 100% is the second worker, and the rest is in the nodes. These shares are of the cost before
ingest was made cheaper. They rise as that falls, and with the weight of the job, which runs twice.

**The candidate's rows are not copied.** To compare both sides as of one tick, the first sketch kept a second copy of them,
since readers' tables move on without waiting for the base. But both lanes commit the same events at the same ticks, and a
good candidate commits the same bytes. So each tick's rows are hashed, the sums of the hashes are compared, and one table
stands for both sides until they first differ. Only then does a window pay for a copy and for sorted comparisons. Equal
sums of 64-bit hashes are taken for equal rows. The sketch with copies was not built. The hash has since become
[one of totals](shared-runs.md#comparisons), since two good versions need not commit the same bytes.

## Putting rows in place

One window version must mean the same numbers on every shard and replica, whichever hears of a repair last. Orders
therefore travel in epochs, which reach each log before the next tick.

- **Differences as amendments** would need no replacing, but a maximum or a distinct count cannot be taken back.
- **One order** would stop the version's windows from turning final for as long as the replay runs. So the first order only
  holds sealing, and the second, given once the replay has caught up, names the tick.
- **Each shard deciding what is unsealed** fails, since shards seal later than the root. The root notes what it had sealed
  when the hold began, and the second order carries that to all.
- **A held window's `as_of`** first stopped one second short of its sealing time. After an outage that second is no tick, and
  the reply would claim events that it lacks. It now reaches the sealing time and stays there, so a held window can have two
  versions with one `as_of`.

Clearance for sealing is the cursors of a lane with no worker. Reports, the root's answers and snapshots then carry it with
no code of their own.

## What the simulator found

| Seeds | Fault |
| --- | --- |
| 2 of 400 | Just after an outage, control took the tick before it for retained. The log was trimmed past it, and the hold never ended. |
| 2 of 1,000 | Two versions were recomputed at once. A window that they shared looked sealed to the second, and sealed with its old rows. |
| 1 of 1,500 | Replicas differed in the last digit of a comparison's largest share, which depended on the order of rows. |

| Planted mistake | Caught in, of 200 seeds |
| --- | --- |
| A guarded window seals without waiting for the base | 8 |
| No late events are compared | 19 |
| Only the smallest windows are compared | 22 |
| Rows change under the same window version | 49 |
| Windows seal while they are recomputed | 52 |
| A recompute drops what the owner has added since | 25 |

## Limits

A candidate that only crashes or lags is rolled back but not patched, as before; its windows stay guarded. If the base is
patched to bill differently during a guard, the measure is a mix of its two builds.
