# After a restore, PostgreSQL kept adjustments that the cluster had lost

Found by the tester who followed up the leads on connectors and clients, a model.

**How it showed.** A restatement made after the backup was in the view and not in `usage`, with no warning.

**Cause.** The takeover only changed the schema's owner.

**Fix.** `Takeover` reads the new cluster's adjustments once, moves those that it lacks to `superseded_adjustments`, has merged
values of those windows asked for again, and warns.

**Cost.** One pass over all adjustments at a takeover.

**Test.** `PostgresSinkTest.whatARestoredClusterLacksIsSetAsideAndAnExpiredWindowIsNeverItsAdjustmentsAlone`.
