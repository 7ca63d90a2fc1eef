# A second restore took a restatement or a recompute out of an invoice

**Found by** the tester of restores, a model.

**How it showed.** A restored cluster's first large window was put right, by `restate` of its small ones or by `patch --recompute`. After another backup and restore, its invoice said 1,000 again where 1 was right.

**Cause.** A node chose between an incomplete window and its small ones by what its own cluster had recomputed and restated. After a second restore that was the wrong cluster.

**Fix.** The choice rests only on the era of the cluster that made the window's rows, in `WindowMaker`. An era had the recomputes and the founding already. It now also has the restated spans and the last inherited adjustment, read together with the backup's last adjustment.
Which parts the window lacks also comes from the eras, where it was guessed from their origins. That guess missed a backup whose sealed parts were all incomplete themselves.

**Not chosen.** Dividing a window whose parts have restated adjustments. An adjustment does not name its build, so it cannot tell whether a later recompute replaced it.

**Limit.** A backup from a release up to 0.3 does not say what was restated, so its recomputes are not used: they might hide a restatement.

**Test.** `PartlyRestoredTest` runs each case after one, two and three restores. `PeriodUsageTest` covers the adjustments, and `PlannedMoveTest` the backup.
