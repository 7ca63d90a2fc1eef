# A restored cluster took half-corrected windows for finished

**Found by** the tester of backups, a model, by reading.

**How it showed.** A backup was taken during a `restate`, or before a recompute's backfills were restated. The old cluster refused to invoice those windows, and the restored one invoiced them as they were.

**Cause.** A backup held the adjustments, but not the ledger's lists of what was unfinished.

**Fix.** Its first record carries them, as of its last adjustment. `backup` and `restore` name the spans, `--nothing-lost` is refused, and the new cluster refuses to invoice them until `restate --abandon`.
It lacks the events to finish them. Refusing the backup was the other way, but a cluster with a stuck correction needs its backup as much as any.

**Test.** `RestoreTest.correctionsThatWereUnfinishedInTheBackupStaySoUntilTheyAreAbandoned`.
