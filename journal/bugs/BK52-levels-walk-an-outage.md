# A read of levels walked every window of an outage

**Found by** seeds 10074 and 14873 of the simulator.

**How it showed.** They took over 8 minutes each.

**Cause.** A stuck version or a hold keeps a backup's sealed mark back. `LevelHistory` looked at each window after that mark, though the other owners had sealed them.

**Fix.** It skips the runs that the backup had whole.

**Still open.** While an old window stays unsealed, a read of an unsealed span goes through every window since.

**Cost.** None.

**Test.** `LevelHistoryTest.aReadDoesNotWalkTheWindowsThatABackupHadSealedPastAStuckVersion`.
