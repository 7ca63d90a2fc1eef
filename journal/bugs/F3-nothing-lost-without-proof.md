# The planned move lost accepted events

Found by the tester of the operator's tools, a model.

**How it showed.** `backup` said that no window was unsealed, `restore --nothing-lost` exited 0, and a window sealed with 0 of its 100 events. The events were not yet flushed, or parked, or behind a stuck event, or backfilled and not yet adjustments.

**Cause.** `unsealed` counted the ledger's live windows, and so missed whatever was still only in a log.

**Fix.** Before it reads the history, `/v1/backup` asks each log's leader, once that has confirmed its lead and seen its backfills recorded, through which log time the owners must have committed (`PartitionState.dueS`). The file records how many logs are ahead of it or did not answer. `backup` then reports at least one unsealed window, so a script that waits for 0 stays right. The ledger refuses `--nothing-lost` unless the count is there and is 0. New slices carry a flag for that rule, so logged ones replay as they did.

**Not chosen.** Storing the latest event's time in checkpoints. A checkpoint already says by when all before it is committed, so no format had to change there.

**Cost.** Backup format 3. One more call to each log at the start and the end of a backup, which waits up to 4 s for a log that is down. A file from 0.3.0 or earlier restores only without `--nothing-lost`. One comparison for each batch.

**Test.** `RestoreTest.nothingLostIsRefusedUnlessEveryLogHasVouchedForTheBackup`, `ParkingTest.aLogIsDueNoSoonerThanItsEarlyEventsAlsoAfterARestart`.
