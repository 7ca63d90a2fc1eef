# A restore that had not ended gave events and backups without their backfills

**Found by** a tester of release 0.5.0, a model.

**How it showed.** After an interrupted restore, `events` listed 1 of 1,001, and a backup lacked the rest with no mark.

**Cause.** The ledger ends its part before the waiting backfills are sent, and those two reads asked only the ledger.

**Fix.** Both answer 409 until the restore has ended.

**Cost.** None.

**Test.** `RestoredVersionsTest.untilItHasEndedNeitherEventsNorABackupAreGiven`.
