# `waive` took the guard from the sealed windows of earlier ramps

**Found by** a tester of release 0.5, a model.

**How it showed.** A version was ramped, rolled back, patched to double the price, ramped again and waived. A backfill into the first ramp billed 2,100 for 1,100.

**Cause.** A window counted as unguarded after any later waiver of its candidate.

**Fix.** The order says which windows had sealed, and those keep their guard. A restore from an archive keeps it for each epoch whose windows all had.

**Cost.** A new field, from cluster version 2. Until then the reply says that sealed windows lose their guard too. A waiver needs the ledger's answer.

**Test.** `GuardedBackfillsTest.aWaiverLeavesSealedWindowsTheirGuard`.
