# A backup that 0.3.0 took during a recompute restored windows as sealed and empty

**Found by** the tester of the operator's tools, a model.

**How it showed.** Unsealed windows with 37 and 38 events came back final, sealed and empty, with exit 0.

**Cause.** [Such a file lacks the holds](F25-backup-during-recompute.md), and was read as having none.

**Fix.** Its routing shows which recomputes were unfinished. For each, `UnrecordedHolds` takes the last stored window that the version shares with a partner as the last of theirs that had sealed.
`restore` sends a copy with those holds, so later windows are incomplete. The ledger cannot do this, since it takes the first record before it has seen the windows.

**Cost.** A temporary copy of such a file. Shared windows after that last one are incomplete even if they had sealed empty. A cluster that has already restored the file stays as it is.

**Test.** `BackupCommandsTest.anOldBackupDuringARecomputeCallsNoWindowSealedThatMayBeHeld`.
