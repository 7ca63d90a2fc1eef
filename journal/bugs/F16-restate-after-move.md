# After a move, `restate` cancelled confirmed backfills

Found by the tester of the operator's tools, a model.

**How it showed.** A window that was backfilled while still open came over with its adjustments. Restating it in the new cluster took 100 billed events to 0.

**Cause.** The window counted as the new cluster's own, since the old one had not sealed it, though its backfilled events were in the old cluster's log.

**Fix.** A restatement keeps the adjustments that a backup brought.

**Earlier tries** refused every window that had opened when the backup was taken. After a jump of the old clocks that barred the new cluster's own windows, and it always [barred the window of the move](N-moved-window-cannot-be-restated.md).

**Test.** `RecountTest` and `PlannedMoveTest`.
