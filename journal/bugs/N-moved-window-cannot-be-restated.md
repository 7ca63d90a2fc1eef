# The large window of a planned move could not be restated

**Found by** a tester of restores, a model, by reading. A script then showed it.

**How it showed.** After `restore --nothing-lost`, `restate` refused the large window of the move as restored, and the new cluster's small ones in it as a cut. The invoice kept 1,000 where 1 was right.

**Cause.** There were two. If the backup had any adjustment, the window counted as restored, [lest restating cancel one](F16-restate-after-move.md). And with no adjustment at all, one empty small window that the old cluster had sealed in it barred the span.

**Fix.** A restatement keeps what a backup brought, and computes only this cluster's events again. The window is then the new cluster's own, and `restate` takes the restored small ones in it too, which may have this cluster's backfills.
The refusal of windows that a cluster with jumped clocks had backfilled is no longer needed.

**Not chosen.** Reading the window from its small ones. The feed has the large window, so a sink would have disagreed with `export`.

**Cost.** The old cluster's backfills in that window stay as its build computed them.

**Test.** `PlannedMoveTest` and `RecountTest`.
