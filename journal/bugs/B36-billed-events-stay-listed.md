# Billed events stayed in `late`, as never counted

**Found by** a tester of release 0.5, a model.

**How it showed.** After one `send --backfill` of a million listed events, which exited 0, 19,030 were still listed.

**Cause.** Taking them off was best effort. It was dropped past 16 to 32 MB of waiting work, and at any failure.

**Fix.** A backfill gets its verdict only once its events are off the list. Otherwise it is `unknown`, and the resend takes them off. With too much waiting, the next run is turned away before it is judged. Retrying in the background would have lost the work in a crash.

**Cost.** A backfill is only as fast as the list, and waits for a log that had its tenant before a split or a widening.

**Test.** `RefusalsTest.aBackfillGetsNoVerdictUntilItsEventIsOffTheList`.
