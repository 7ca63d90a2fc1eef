# A standby called lost windows sealed and empty

**Found by** the tester of invoices, a model.

**How it showed.** A cluster was founded with `--await-restore` while the old one ran on. After the restore, a window in which the old one had sealed 100 events was sealed and empty.

**Cause.** Windows counted as complete from the founding, which assumed that the old cluster had stopped by then. They were served even before the restore.

**Fix.** Every window is pending until the restore is done, and windows count as complete from its beginning. Each slice carries a log time, and the route refuses while log time stands still, since that would be an old one.
Slices of earlier releases have none, and count from the founding as they did. The command's own check for this after a jump of the clocks is gone, since the rule covers it.

**Not chosen.** Counting from the first accepted event. One probe that is sent to a standby would bring the bug back.

**Cost.** If senders switch long before the restore, the windows in between are incomplete, though they lack nothing. So restore first.

**Test.** `RestoreTest.aStandbyCallsNoWindowFromBeforeItsRestoreComplete` and `aRestoreThatAnEarlierReleaseLoggedStillCountsFromTheFounding`.
