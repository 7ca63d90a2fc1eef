# A period is refused though its expired restored windows were empty

**Found by** the tester of moves and the sink, a model.

**How it showed.** A backup with no unsealed window was restored without `--nothing-lost`. Once the small windows expired, `usage` went from 101 to 410, though the total would have been the same.

**Cause.** [The refusal](N-expiry-shrinks-disaster-invoice.md) asks `WindowMaker.inheritedAnyOf`, which knows that an earlier cluster sealed the parts, but not whether they had rows. It stays, since it replaced a wrong total.

**Fix.** Retention spares every window inside an incomplete one of the largest size, until that expires. The leader logs which, the shards follow the root, and a backup lists them.
They are listed and not worked out from the eras, or a minute that had expired before its hour became incomplete would pass for empty. It costs about two largest windows' worth of small ones for each restore.
Adding the parts to the large window at the restore was the other way. But `export --window` and restating tell them apart, and clusters that 0.4 restored would still need the old reading.

**Test.** `RestoreTest.theMinutesOfAnIncompleteHourOutlastTheirRetentionAlsoInTheNextCluster`, and the one after it.
