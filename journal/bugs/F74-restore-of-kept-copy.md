# The windows of an old backup were deleted as soon as they were restored

Found by a reviewer of the code, a model.

**How it showed.** A backup that was 40 days old restored with exit 0, and its small windows answered 410 seconds later.

**Cause.** Their 35 days counted from when the old cluster was due to seal them.

**Fix.** The end of a restore counts as the sealing of every window so far, and `restore` says when each size will expire.

**Not chosen.** A refusal. Whoever restores a kept copy wants its windows, and a refusal would only send them to `retention` first.

**Cost.** After a move, small windows take up to twice their usual room for one retention.

**Test.** `RestoreTest.theWindowsOfAnOldBackupAreKeptForTheRetentionFromTheRestore`.
