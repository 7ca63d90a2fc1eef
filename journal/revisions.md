# Revisions: one model for every correction

**Built for all that happens after a window has sealed.** Recomputing unsealed rows and reading restored windows are as they were. [What is next](#what-is-next) says why.

**The problem.** Nothing recorded which code speaks for a window. Backfilling, mending, restating, restoring and reading each worked it out
again, and about a third of `bugs/` is where two of them disagreed. A restatement counted piece by piece, so the ledger kept lists of runs, spans, unfinished spans,
stale backfills, failed mends, lost corrections and four kinds of restaters. Ten kinds of message hid in a log's number. `usage` weighed those lists in one way, and `export` and the sink in others.

## The model, in `core/revision`

A **cell** is one tenant's rows in one window. `Cells` is a set of them, with union, intersection and difference. The ledger's root keeps three lists over such sets.

| List | Says | Comes from | Ends by |
| --- | --- | --- | --- |
| `Head` | This build speaks for these cells, in place of their owner | A restatement | A later head |
| `Order` | These cells are not as wanted, so invoices wait | A recompute, for its windows' backfills. A restatement, as it finds differences. | A swap, or abandoning |
| `Flaw` | These cells may be wrong, and nothing is under way | An abandoned recompute's backfills, a late addition, a backup that lacked backfills | A swap, unless it came with a backup |

1. **Every correction is a `Draft`.** One `Reconciler` replays the logs, and stages the differences where no reader sees them.
2. **A draft is swapped in whole.** If a backfill or another draft has adjusted its cells meanwhile, the ledger answers with those cells, and the next pass replaces what was staged for them.
3. **A backfill is billed by its head,** and names the newest head's number. The ledger refuses it if that has changed.
4. **A draft lives only while it is wanted.** A patch of its build, closing the cluster, a later request with another build, or the end of a mend's order drops it.
5. **The ledger says whether cells are fit for an invoice:** sealed, and in no order or flaw. The answer has a position, and `export` reads through that one, so it needs no second look.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| A cell's tenants | A bucket, as first sketched; or a tenant | A tenant. With 100,000 tenants a bucket has 24, and `--tenant` must leave them alone. `Tenants` is buckets and their exceptions, which is closed under all three operations. |
| Publishing a large draft | One entry; readers wait cell by cell; or numbering out of sight | Out of sight, about 2,000 blocks a step. One entry would stop windows for as long as it took. With waiting readers, backups and the sink would see halves again. **All backfills wait meanwhile.** Ticks finish it if its node dies. |
| A steady stream of backfills | Bill each with both builds; take them over first, as before; or pause them | Pause them from the third pass on, for at most 30 s after the draft's last step. Taking them over first leaves a half state. A pause holds the other backfills of those logs too. |
| What abandoning leaves | A flaw, or nothing | Nothing, if nothing was recorded. Only a recompute's backfills, and what 0.4 left half done, become flaws. |
| A `distinct` meter that does not fit | Leave it out, as before; or record it in parts | In parts that give the number of members and no list. Leaving it out was the last way to get a half restated tenant. It costs two more replays of that meter. |
| Waiting for backfills before restating | As before, or not | Not. The new head bills those that come later. So one tenant's stuck backfill holds up no restatement. |
| The entries of 0.3 and 0.4 | Keep the old lists, or translate | `OlderEntries` and `OlderLists` turn them into heads and orders, and record the same adjustments. Nothing else knows of them but `Order.tornAfter`. |

## The old ledger beside the new

The two send different messages, so one seed gives them different runs. So [`OldLedger`](revisions/OldLedger.java) ran seeds 1 to 1,000 at c6ebdeff, and kept each ledger's log with its verdicts.
[`NewLedger`](revisions/NewLedger.java) replayed those 1,592 logs. That tests what old entries do, and the rule for invoices. The new reconciler is tested by the simulator's own [check of invoices](simulated-invoices.md),
which no longer lets a failed restatement take backfills over. 62 restored clusters were cut short, since their backups have a format that no release has.

**The adjustments were the same at all 12,624 points, and so were all 157,357 heads.** Of 13.8 million verdicts on one window and tenant, these differed:

| Old | New | Count | Why |
| --- | --- | --- | --- |
| fit | waits | 87,599 | A restatement holds its whole span for a bucket that it changes. The old one held only the windows and tenants that it had changed so far. |
| fit | incomplete | 41,944 | The same, once it is abandoned. 36,391 are in clusters where an old run went on after an abandon, which no release's log can hold; the translation then ends no flaw. |
| incomplete | waits | 507 | All after that, or after abandoning a part of a span. |
| incomplete | fit | 211 | All where an old run went on after an abandon. The old ledger blamed the abandoned run for those later adjustments too. |
| waits | fit, or incomplete | 129, 57 | Abandoning a part of a span now frees that part. It was refused, or did nothing. |
| waits | fit | 21 | **A mistake, since mended.** The old ledger dates a span from the oldest unfinished one. Replaying did not, and converting a snapshot did, so two replicas could differ. |

## Lines

Counted with `wc -l` over `core/{adjustment,revision,backfill,restate}` and the corrections' files in `control`, `ledger`, `server` and `connectors`. The review's count of 8,125 for 0.4 took in some more files.

| | 0.4 | Before | With drafts |
| --- | --- | --- | --- |
| The ledger's adjustments and lists | 1,793 | 2,415 | 2,781 |
| Reading 0.3 and 0.4 | | 87 | 304 |
| Backfills | 1,307 | 1,479 | 1,502 |
| Restating | 1,664 | 2,259 | 2,242 |
| Recomputes and repairs | 1,590 | 1,665 | 1,673 |
| Reads | 721 | 712 | 707 |
| All | 7,075 | 8,617 | 9,209 |

**The goal of two thirds is missed, and the code grew.** Seventeen classes went. But sets of cells, staging, `--tenant` and progress are new, and what old entries did must be kept.
The parts below would shrink the running system, but only by moving code to a conversion. It can be deleted once a release no longer opens the logs and restored clusters of 0.4.

## Speed

[`restate_a_month.py`](revisions/restate_a_month.py) restates 30 days with 67,000 backfilled events, and checks the total. Each piece replays the log. They were an hour long, then doubled while they fit, and now grow by as much as the last one had room for.
Seconds for the whole command, from single runs:

| | 110,497 adjustments | Again, with none | One tenant |
| --- | --- | --- | --- |
| Before, on busy cores (stopped before its total was checked) | 433 | | |
| After, on busy cores | 10.0, and 55 under a profiler at a load of over 200 | 7.9, and 16 | 9.2, 6.1 |
| After, on six quiet cores | 10.4 | 7.6 | 3.9, 3.2 |
| The same, some commits later | 10.1 | 6.7 | 4.5, 3.8 |
| With 5 pieces for 10, each replayed while its adjustments are fetched; two runs | 8.2, 10.0 | 4.7, 6.4 | 2.5, 2.7, 4.2, 2.5 |

**The goal of 5 s is missed.** The two last changes were timed only together. They cut the wait for replays from 3.0 s to 1.4, and from 1.5 s to none in a second run.
The rest of a first run is spread thin: 1.8 to 2.4 s to stage and publish in 112 calls, 1.7 s to fetch the adjustments with one read of RocksDB each, 0.8 s for the windows, 0.8 to 1.5 s for the command's start and the next tick,
and over 1 s to compare. No one of those would close the gap, so the next step is to run pieces side by side.

[`replay_rate.py`](revisions/replay_rate.py) restates 29.7 million accepted events of 1,000 tenants with the stock job and `scale`, and checks the total. Three nodes and the sender shared six quiet cores, in one run. Times are the whole command's.

| | Seconds | Million events a second | Acks of 100,000 live events a second: p50, p99 |
| --- | --- | --- | --- |
| Alone | 3.8, 3.8, 2.3, 2.7 | 7.8 to 13.0 | 8.5 ms, 35 ms with no restatement |
| Beside live traffic | 3.6, 4.7 | 6.3 to 8.3 | 13 ms, 93 ms |

That passes the goal of 5 million, which was set for 32 cores. Few tenants make it the easy case, and on so few cores the slowest acks take over twice as long.

## What is next

| Step | State | What it needs |
| --- | --- | --- |
| Announce a backfill to the ledger before its verdict | Not begun | It would delete `BackfillBacklog`, `WaitingBuckets` and `backup --allow-incomplete`, by estimate 200 lines net, and a sealed read would ask no log. But a `duplicate` confirms a backfill too, so while one is unannounced, every request of that log with a duplicate would wait for the ledger. An upgraded log may hold confirmed backfills that were never announced. |
| Recomputes of unsealed rows as orders | Only their backfills are | The ledger must keep a guarded window from sealing while its copied rows are of a replaced build. That ends `CopiedRowsRules`' refusals of patches, which [no longer deadlock](bugs/N-second-guard-seals-a-mix.md). Old entries replay through today's ledger, so none of its code could go, and by estimate control would lose about as many lines as the ledger gained. |
| A recompute names immutable builds | Not begun | `Recompute.shares` still works out from the epochs which version has the code. Control would have to keep a build at each recompute, and so also let go of kept builds, which it never does. |
| A restore builds each cell's base | Not begun | Retention now [spares the parts](bugs/N-empty-restored-windows-refuse-period.md), so users would gain little. Clusters that 0.4 restored must keep their invoices, so `PartlyRestored`, `Tiling` and `WindowMaker` become a conversion. |
| Reads take heads' rows | Not begun | A head's rows are still its sealed rows plus its adjustments. |

Restating has since become [long work](long-work.md).

**Also open.** Every answer to a backfill step carries all heads, at about 130 bytes each, so thousands of single tenants' restatements would slow backfills. `restate --tenant` with another build ends an overlapping restatement of all tenants.
A draft's staged adjustments take the ledger's disk twice until it is published, and nothing checks for room beforehand.
