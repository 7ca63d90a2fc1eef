# A backfill gets a tolerance that its row has used already (half open)

**Found by** a tester of the fixes for release 0.6, a model.

**How it showed.** Under `--tolerance 10`, or `--expect-diff m=-10%..0%`, the candidate gave 9% off and billed cached events at 0. A row had 10,000 of plain usage, and got a backfill of 1,000 cached.
The invoice was 9,100, which is 17% below the base's 11,000, and the ramp went on. Release 0.5 bills 10,100.

**Cause.** `GuardedRows.onTopOf` takes the owner's adjusted total, plus `Leeway`, for the base's. But `Leeway` had neither the difference of the window's own events, nor that of backfills that passed alone.
So a sum can end about twice the tolerance from the base's.

**Fix.** A backfilled sum adds its difference to `Leeway` though it passes alone, so a row's backfills together get its share once.

**Cost.** Such a step reads its window's totals first, and is judged again if another log's step has added to its bucket's account.

**Still open.** What the window's own events used. Each shard would have to keep each differing row's difference when a guarded window seals, and give it to the backfill.
Judging each backfill alone, as release 0.5 does, keeps the row within the tolerance, but gives the base some backfills that the guard allows.

**Test.** `GuardedBackfillsTest.aBackfillThatPassesAloneUsesItsRowsShareToo`. For the open half, `aBackfillGetsOnlyWhatIsLeftOfItsRowsTolerance` is expected to fail.
