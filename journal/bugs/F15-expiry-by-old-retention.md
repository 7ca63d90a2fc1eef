# A restore over a slow link deleted history that was kept for ever

Found by the tester of the operator's tools, a model.

**How it showed.** `restore` raised the retention and exited 0, and old windows answered 410.

**Cause.** The ledger's leader expired windows by its node's copy of the retention, which could be older than the restore. Any raise of the retention had the same race.

**Fix.** The leader deletes only what had expired at the log time of the view that its retention comes from. It proposes no expiry while a restore is awaited, and a restore starts every window's retention again.

**Not chosen.** Making `retention` wait for every node: one that is cut off cannot be waited for.

**Cost.** A leader that is out of touch with control deletes nothing new.

**Test.** `RestoreTest.aLeaderWithAnOldViewOfControlDeletesOnlyWhatHadExpiredInThatView`.
