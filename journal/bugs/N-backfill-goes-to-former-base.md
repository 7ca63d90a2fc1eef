# A retired owner's backfills were billed by the base before the present one

**Found by** a tester of the core, a model.

**How it showed.** A plan had taken v3 to 100%, and `ramp set v4 5` ended it. `status` called v3 the base, but v2 billed a backfill whose owner was retired: 2, where 3 was right.

**Cause.** While a guard watches a candidate at 100%, its base takes such backfills. The guard was read from the last epoch with one owner, even after a later epoch had ended it.

**Fix.** That guard counts only while its epoch is the newest.

**Test.** `BackfillBaseTest`.
