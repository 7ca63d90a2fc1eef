# A planned move left the old cluster open

**Found by** a model, by reading.

**How it showed.** After the last backup the old cluster still answered `accepted`. The new one, restored with `--nothing-lost`, called those windows sealed and empty.

**Cause.** Nothing stopped senders but the manual.

**Fix.** `backup --close`, which `--nothing-lost` now needs, and `reopen`. See [the design](../planned-move.md).

**Cost.** One test of a flag for each run of events. An older `backup` command is now always refused, since it would drop the field that says that the cluster was open.

**Test.** `PlannedMoveTest.theLastBackupClosesTheClusterThroughRestartsUntilItIsReopenedAndNoOtherVouches`, which sends while the cluster closes, and `AdmissionTest.aClosedLogTakesNothingNewUnderAnyLeaderUntilItIsOpenAgain`.
