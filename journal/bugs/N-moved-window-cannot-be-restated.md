# The large window of a planned move cannot be restated

**Found by** a tester of restores, a model, by reading. A script then showed it.

**How it shows.** After `restore --nothing-lost` of a backup with an adjustment, `restate` refuses the large window of the move as restored, and the new cluster's small ones in it as a cut. The invoice keeps 1,000 where 1 is right.

**Cause.** A window that began before the backup may have inherited adjustments, so it counts as restored even if it has none. A span may cut only an [incomplete window](N-first-large-window-cannot-be-restated.md).

**Still open.** No fix was tried, for lack of time. Allowing the cut alone would leave the correction out of a final invoice, so periods would also have to read that window from its small ones.

**Test.** `system-tests/known-issues/moved_window_cannot_be_restated.py` is expected to fail.
