# Halving the cost of an event

## The problem

The `baseline` commit cost 2.22 CPU-seconds for a million events on a quiet machine, and the aim was a quarter of Flink's 3.75.
It ended at 1.10. Figures below are `switchyard bench`, flat out, single runs on 8-core VMs unless said otherwise.

## Measuring was the hard part

The baseline showed 3.5 on an overloaded machine. One VM's speed varied by half from one run to the next, so even
alternating on it could mislead. The generator does the same work in every run, and dividing by its cost took the scatter down to
about 3%. That is the "ratio" below. Where even that was too coarse, the evidence is a share of the profile.

## What worked, in order

| Change | Evidence |
| --- | --- |
| Number names in the log, instead of repeating them | 63 to about 27 bytes an event; 3.5 to 2.3 on the overloaded machine, though with other windows and on tmpfs |
| Huge pages for the allocator | 2.88 to 1.91 with G1, and 2.78 to 2.02 with the parallel collector. Each was on another VM, so the size of the gain is doubtful. |
| Prefetch the look-ups of names | `Numbering.slot` from 8% to 0.8% of a node, and `fingerprintAll` from 8.9% to under 1.5% |
| Rebuild the identity index less often, and decode each block once | Ratio 4.03 to 3.73. A wandering rate had had each identity indexed 2.6 times. |
| [No spreading](tenant-spread.md) in a small cluster | Ratio 3.18 to 3.11 |
| [50 ms batches](batch-delay.md) instead of 20 | Ratio 3.28 to 3.19, measured at 60 ms |
| The processor's CRC32C in Ratis | 3 to 4% of a node, gone from the profile |
| No inlining of Ratis and `CompletableFuture` | Ratio 3.19 to 2.84 on one VM, and 3.32 to 3.07 on another |
| Parse each event once on the leader; let the applier borrow an idle loop; skip another lane's events without a branch; 10 ms client rounds | Each aimed at 1 to 3% of the profile. None was measured alone. |

Two of these flatter a short run. The compiler took a fifth of a node's CPU in its second minute, and a log of compilations
showed why: single Ratis methods, inlined many levels deep, took up to a second each. Ending that helps every restart, but after
three minutes the compiler was under 2% anyway. And the index now shrinks at most once in 40 generations, so a default run ends
before its first shrink and holds 6.5 to 8.4 bytes an identity, not 5.7. In a run that was timed across a shrink, the
background threads of the store took 11% of the nodes' CPU for those 20 s, against 3.5% otherwise.

## What did not

- **The parallel collector**, with a fixed young generation: 1.74 to 1.39, but the ratio went from 3.32 to 3.36. The VM had got faster.
- **Lower inlining limits for all code**: ratio 3.47 to 3.38, within the noise.
- **Three partitions instead of six**: 1.20 to 1.10, but the ratio went from 3.11 to 3.21.
- **A longer warm-up**, which was expected to show a much lower steady cost: ratio 3.08 after 170 s, with that shrink in it.

## A second pass

The aim was another 25%. It reached 8% on the default load, and 11 to 18% on others. These are alternate runs of
`bench --windows 10s,20s` on 8 cores of a faster but busy machine, where Flink on heap cost 3.03 in one run. "Before" is `498ed37`.
"After" also has that period's changes to the log, which no longer keeps entries on the heap.

| Load | Before | After | The generator, before and after |
| --- | --- | --- | --- |
| Flat out | 0.590, 0.595 | 0.545, 0.546 | 0.21, 0.20 |
| `--huge 30 --late 30` | 0.634 | 0.564 | 0.23, 0.21 |
| `--tenants 400000` | 0.870 | 0.741 | 0.33, 0.31 |
| `--lateness 2m --rate 2000000`, settled, side by side on 4 cores each | 0.904 | 0.744 | 0.27, 0.25 |
| `--lateness 2m --rate 4000000`, still growing | 0.854 | 0.689 | 0.27, 0.22, so this gain may be all the machine's |

| Change | Share of the profile |
| --- | --- |
| Shared memory in place of the pipe to workers | On the node, 2.7% to 0.7%; the worker's reading thread now takes 0.9% |
| A leader's unapplied identities wait in the store's open segment, not in tables of their own | 6% to about 3% |
| [A sharded index](identity-growth.md) | Inserts and table clearing 7.3% to 4%, but look-ups 3% to 6%: it was built for memory |
| A cache of sources in front of their keyed hashes | With `Arrays.equals`, 2.5% to 2.3%. Comparing by words took its main method from 1.9% to under 0.7%. |

The guess that the index held most of the gain was wrong: a random line costs 14 ns however it is arranged, and an event needs four.
Followers that index late and in larger batches gain only when a batch has several entries for each line. At 15 minutes of lateness
that is tens of millions a partition, too many to index after an election, so it was not built.

## What is left

The profile is flat. Fingerprints take 4 to 5% on three replicas, and their hash is part of the stored format. The kernel spends 4% clearing pages
for the page cache, which a log that bypasses it would partly save. The compiler takes 6 to 9% of a one-minute run, mostly on Ratis. At 2M
events/s an event costs 60% more than flat out, because entries, commits, reads and compiling take the same whatever the rate.
