# The simulator

## The problem

Control, partitions, workers and the ledger ran end to end before the last three had any test. Their promises depend on
the order of a few entries around a failure, which a test on real processes meets rarely and cannot repeat.

## Where the truth comes from

A client that is told `unknown` cannot say whether, or at which log time, its event was accepted. So a checker that has
only the client's record cannot give an exact total for a given `as_of`. The referee instead reads each log as it is
committed. It borrows the decoders, which have their own round-trip tests, and has its own rules for which batch is
valid, who owns a window and what an event adds. Every logged event must match one that the client sent, and every
verdict must match the log.

For stale reads, comparing one client's reads needs two of them to straddle a change. The referee keeps a ledger at the
commit point instead, and no read may be older than that was when the read began.

## Bugs that it found

**A worker was stuck for good when grace was longer than the smallest window** (seed 30 of the first version; 21 of 200
seeds). A worker adds to cells indexed by a series' number, and grows the cells of the two newest windows only. With a
long grace an older window is still open, and a late event for a new series ran past its cells. The exception looked
like the job's own, and every replay met it again, so the version's windows would have stayed pending. Default settings
never reach it. Such events are now added by name (commit b9a7374), and `ExactSumsTest` has the case. Reading the code
had raised the suspicion, and the first batch of seeds confirmed it.

That is the only one. It found no wrong total, backward read or changed owner.

Its profile also showed that sealing a window made a buffer for each of 4,096 buckets, empty or not: 30% of the
simulator's time. Sealing now skips empty buckets.

## The feed is no longer a copy

The simulator had its own few lines for feeding a worker and for sending commits, with no credit, no catching up from the stored
log and no handover after a patch. Those classes now live in `core/feed`, behind interfaces, and it runs them. They had no
fault. But the changed order of events showed one in control at seed 475: a deposed leader threw when the ledger was an epoch ahead of it.

Of 200 seeds, these catch a mistake in the feed: a tick that is not passed on, 196; credit that never returns, 150; no
restart after a refused commit, 98; skipping ahead after a wait, 4. None caught the last until half of the simulated nodes
had room for only 2 KB of commits.

## Does it catch mistakes?

`simulator/mistakes.py` makes one mistake at a time in a scratch copy. The first sixteen are the mistakes that broke an
early model of the protocol, as they would look in this code. The figures are seeds that fail, of 200; with no mistake,
none does.

| mistake | first version | at 7c51f30 |
| --- | --- | --- |
| `duplicate` is answered before the original is valid | 95 | 103 |
| a batch is confirmed once it is on disk, though void | 12 | 12 |
| the ledger applies a commit before it has the epoch | 8 | 19 |
| a restarted worker misses parked events | 103 | 108 |
| parked events are released after their tick | 124 | 138 |
| a new version's cursor starts at its first commit | 0 | 2 |
| `as_of` leaves out cursors that have had no commit | 50 | 42 |
| an identity is forgotten at exactly `time + lateness` | 85 | 84 |
| ticks are applied out of order, in control | 16 | 68 |
| ticks are applied out of order, in a partition | 44 | 64 |
| ticks are applied out of order, in the ledger | 0 | 9 |
| a ramp step lands after `pause` | 3 | 14 |
| a ramp step undoes a rollback | 2 | 12 |
| a rollback is acknowledged before it is known to be valid | 132 | 132 |
| a read joins a barrier that began before it | 44 | 47 |
| `unopened` is answered without a barrier | 59 | 51 |
| a repeated commit is applied again | 189 | 193 |
| chunks of two workers' commits are mixed | 6 | 28 |
| a deposed leader's batch passes for the new leader's | 0 | 65 |
| an epoch takes effect in the open window | 173 | 185 |
| amendments past `as_of` are shown | 136 | 141 |
| an outage uses up an identity's time | 70 | 60 |
| log time follows the fastest clock | 84 | 83 |
| a version retires by log time alone | 15 | 17 |

Whether `unopened` waits for a barrier is decided in `server`, so that row edits the simulator's copy of the choice. It
shows that the checker works, and says nothing of the server's own line.

Three survived the first version, and three more were caught by luck:

- **A cursor that starts at its first commit.** The simulated sender repeated each request until it was answered, as the
  real one does, so a first commit never went missing. It now also loses single chunks. That was not enough: see
  [below](#three-mistakes-that-were-caught-by-luck).
- **A deposed leader's batch.** The modelled log kept each leader's entries in order, so no batch ever followed a newer
  barrier. An entry in doubt may now turn up seconds later, in another term.
- **Ticks out of order in the ledger.** The first edit let the ledger skip ticks. That appears to be harmless: to the
  ledger a gap looks like a jump, and cursors still follow the partitions' ticks. The edit now applies old ticks again,
  so the row's two figures are for different edits.
- **A step after a pause or a rollback.** The order must be in the log, but not yet applied, when the step is proposed.
  Aiming the operator at that moment was the wrong guess: two tries gave 4 and then 2 seeds. Delaying the step on its
  way to the log gave 16 and 9.
- **A commit before its epoch** fell to 4 seeds at one point. Half of the slow control feeds now hit the ledger's leader.

## Three mistakes that were caught by luck

Once half of the seeds were sharded, none of the first 200 caught the cursor that starts at its first commit, and 11 of
3,000 did. The script got a second try with 2,000 seeds, which hid the weakness. That try is gone.

The mistake shows only if a lane's first commits in a partition are lost, one of them holds a row, and a later commit
arrives before the worker is restarted. In 2,000 seeds there were 18,977 first commits. Only 167 followed a gap, and of the
others one in ten held a row. So losing a single chunk seldom loses anything: it takes a run of losses. A late worker
does not help, since it starts from the ledger's cursor and leaves no gap.

| fault tried | seeds that fail, of 1,000 |
| --- | --- |
| single chunks are lost more often, up to 20% | 15 |
| a request loses its first chunks | 31 |
| a node loses all commits for as long as other faults last, mostly under 3 s | 51 |
| the same for 2 to 8 s (kept) | 86 |
| any chunk may start a blackout of up to 4 s on its line | 379 |

The last catches most, but it lasts all through a run, and seemed likely to starve the ledger of the commits that other
mistakes need.

A new fault changes what every seed does, and two other mistakes then survived. Each had been caught by one seed of 200.

- **A read joins a check of leadership that began before it.** The modelled check gave up if the leader had not yet applied
  what was committed. The real one waits, and other reads arrive meanwhile. The model now waits too, and a new fault makes
  a machine apply its logs late. Of 2,000 seeds, the fault alone gave 36, the wait alone 55, and both 103.
- **A shard answers before it has reached the root's `as_of`.** The replica must lag, and still be asked. Slowing the
  ledger's leaders and voting them out was the wrong guess: 15 of 2,000, against 20 without. Half of the reads of a shard
  now go to any replica, since a follower is in the same position as a deposed leader.

| seeds that fail | before, of 2,000 | after, of 2,000 | after, of 200 |
| --- | --- | --- | --- |
| a new version's cursor starts at its first commit | 6 | 179 | 17 |
| a shard answers though it has not reached the root's `as_of` | 8 | 138 | 12 |
| a read joins a check of leadership that began before it | 29 | 103 | 11 |
| the ledger applies a commit before it has the epoch | 159 | 101 | 10 |
| ticks are applied out of order, in the ledger | 123 | 81 | 7 |
| a shard seals a window without the amendment that an outage put off | 78 | 69 | 10 |
| a ramp step undoes a rollback | 66 | 59 | 8 |
| a batch is confirmed once it is on disk, though void | 64 | 56 | 5 |

The last five fell, probably because two more kinds of fault share the same turns. Each of the other 24 mistakes fails at
least 14 seeds of 200. With no mistake, seeds 1 to 20,000 pass.

## Cost

A seed accepts about 240 events into 36 windows, through 21 elections and about 10 epochs. It costs about 0.1 CPU-seconds on a
32-core machine that was heavily loaded throughout.

Seeds 1 to 100,000 all passed at commit 8d40739, in 28.5 minutes on 8 threads (`simulator/simulate 1 100000 8`). That
commit has neither the delayed steps nor the ledger's memory limit. On two of that machine's cores, 1,000 seeds took 68
and 77 s in two runs, and the case with 1,000 nodes and 400 partitions took 4 s.

With guards, backfills, splits and the real feeding code, a seed costs about 0.4 CPU-seconds. On two cores of a busy machine,
1,000 seeds took 217 s with G1, 186 s with the parallel collector, and 250 s with that and only the first compiler (one run each).
The tests now use the parallel collector. A profile was flat: JSON took 15%, and nothing else over 3% by itself.

A second run of 100,000 seeds, at 3538b9a, after the last changes to batching and to the ledger, had no failure. Nor had one at 6bb5587, with the faults
that lose commits and apply logs late.

With invoices, restores and levels, a seed costs about 0.85 CPU-seconds in a warm JVM. The profile is still flat: JSON takes 15%, applying the ledger's entries 16%,
and the checkers about 17%, which overlap. The few slow seeds were [a fault of the product](bugs/S-level-read-without-bound.md). In a short run the compiler is the largest cost.

| Seeds 1 to 150 on two threads, three runs at a time on six quiet cores | CPU-seconds | Seconds |
| --- | --- | --- |
| The parallel collector | 279, 306 | 114, 128 |
| With only the first compiler | 253 | 151 |
| With `-XX:FreqInlineSize=60 -XX:InlineSmallCode=800`, which the script and the tests now use | 202, 220 | 117, 130 |
| With those, a fixed heap and huge pages | 207 | 123 |

So less inlining saves 28% of the CPU, and no time where cores are spare.
