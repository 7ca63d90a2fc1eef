# A log that had lost every copy began again

Found by the tester of the core's leads, a model.

**How it showed.** With the log files deleted on all three nodes, a window turned final with 0 of its 100 events, and `status` said that every replica was current.

**Cause.** The gate takes the best of the three logs as its floor. Nothing remembered that they had been longer.

**Fix.** Each replica keeps a commit mark, and the gate admits no candidate below any member's ([the design](../last-good-copy.md)). Windows stay pending, `status` says why, and `declare-current` on its nodes lets the group go on.

**Cost.** One small write a second for each replica, never synced. A report has one more field.

**Test.** `LastCopyTest.aGroupWhoseLogsAreAllEmptiedElectsNobodyUntilThatIsDeclaredRight`.
