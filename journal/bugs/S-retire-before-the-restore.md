# A version retired while its windows waited for a restore

**Found by** the simulator, with seeds 13455 and 17411 at 5977fcdf.

**How it showed.** A cluster that awaited a restore was opened early and took events. A version lost its buckets, and `retire` passed, though none of its windows was sealed. Its workers had committed all of them, and no wrong total was seen.

**Cause.** No window is final or sealed before the restore ends. The ledger's summary called a version drained by the cursors and holds alone.

**Fix.** While a restore is awaited, an owner that has had a window is not drained. Nor is it left out of the summary after an hour, which control takes to mean the same.

**Cost.** Such a `retire` waits for the restore's end.

**Test.** `FenceTest.aVersionIsNeitherDrainedNorForgottenWhileItsWindowAwaitsARestore`.

**Wrong guess.** A hold, as in `N-retire-under-partners-hold.md`: in seed 13455 a recompute had ended just before.
