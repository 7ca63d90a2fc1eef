# Abandoning a backup's correction ended the cluster's own

**Found by** the tester of recomputes after restores, a model.

**How it showed.** A restored cluster recomputed a window whose correction was unfinished in the backup. `restate --abandon`, retried until it was taken, left a new tenant billed 500,000 instead of 500.

**Cause.** The command was taken as soon as the window sealed, and dropped the cluster's own stale entry while its mend ran.

**Fix.** If the span has a backup's entry, the route refuses while it also has an own one, until ten minutes after that window is due to seal. So a mend that fails can still be abandoned. No replayed rule changed.

**Left.** Only the node on duty knows whether a mend has failed, so the route goes by time. A mend that ends later than that, as after a late seal, can still be dropped.

[A later fix](R4-abandon-gives-up-too-much.md) replaced this one and its tests.
