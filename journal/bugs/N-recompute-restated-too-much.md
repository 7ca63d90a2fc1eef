# Putting a recompute's backfills right billed too much again, or never ended

**Found by** two testers of the newest fixes, both models. All came with the first fix of [recomputed backfills](F79-recompute-leaves-backfills.md).

**How it showed.**

- After `rollback --recompute`, a plain patch came before the hour sealed. A tenant with one backfill was billed 707, where 101 was right.
- A backfill for which the guard had recorded the base's rows stayed at 1,000 after both versions were recomputed.
- Sealed `usage` answered 503 for good, with nothing in `status`: if the version was retired as its window sealed, if the log was kept for less than the window, or in the first window after a move.

**Cause.** The cluster restated the whole window, with the version's build of that moment. So it needed all that `restate` needs, and it repriced events that the recompute had already settled.

**Fix.** It computes only the backfills again, and adds them to the sealed rows and to any adjustments from a backup. It uses the recompute's build, or the version whose code that had, and else whoever a new backfill would go to.
Every backfill in the version's buckets counts, whoever computed it. Logs are not trimmed from a recompute's start until its backfills are done (`LogForMending`), and a failure that lasts shows in `status`.

A third tester broke that in four ways. The candidate computed a guarded window's backfills with no guard looking, and billed 1,000 for 1. Now the base computes all but the meters that may differ, even within a tolerance.
And a `restate` of some minutes, whose node had died, kept the hour around them waiting for good. The cluster now yields only to a run that takes the same window.
The version whose code the recompute had was used even after a patch of its own; now only the base is. And `restate --abandon` gave up open windows too, which it now refuses.

**Other ways.** Keeping the recompute's build would need its jar kept, and a gap in the fence against old builds. Correcting at once, before the seal, cannot take back a maximum.

**Cost.** After `patch --jar --recompute` and then a plain patch, the backfills get the later build, as one that came then would. A recompute holds the log until its windows with backfills seal.
One that takes a guard's rows is accepted with a log that is too short already. If that guard allowed differences, its backfills then wait for `restate --abandon`, and `status` says why. Refusing it would also refuse every such rollback that has no backfill, and keeping the log throughout such a ramp could fill the disk that the short retention was meant to spare.

**Tests.** `RecomputedBackfillsTest`, `FenceTest` and `LogForMendingTest`. A log that is too short already now [refuses the recompute](N-recompute-without-log-strands-backfills.md).
