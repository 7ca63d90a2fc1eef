# Usage from the pause of a planned move could never be billed

**Found by** a tester of clients and connectors, a model.

**How it showed.** A move stops sending until every window has sealed, which takes longer than `lateness`. What senders held meanwhile was then `too_late` with `may_have_counted`, even as a backfill: 100 of 600 was billed.

**Cause.** A restored cluster took every event from before its founding as one that may have counted.

**Fix.** With `--nothing-lost`, the ledger notes the end of the newest smallest window that has rows or adjustments in the backup, or has expired. A node asks for that before its first backfill. No later event can have counted. A disaster's restore keeps the old bound, since PostgreSQL may hold totals of its lost windows.

**A first try** looked at the smallest windows alone. A tester of the fix, a model, had a bad build drop the last events and a recompute bill them in the large window. Their resend then counted twice. So a large window's end counts too if an epoch began after its start, or it was restated.

**Cost.** One more field in the ledger's snapshot. Held events in the backup's last small window with rows still cannot be told from counted ones, so stop sending at a boundary.

**Test.** `RestoreTest.onlyAProvenBackupShowsThatNothingCountedAfterItsLastRowOrAdjustment` and `KeepingDataTest.whatWasHeldDuringAPlannedMoveCanBeBackfilledAndNothingCountsTwice`.
