# A caught build ran again after a restore

**How it showed.** `v1` was stuck for adding after `process` had returned. After a restore from the archive, the same code ran again, and computed
windows until it was caught once more. A job that keeps state is caught only by a sample, so its wrong totals could be invoiced meanwhile.

**Cause.** The new cluster has a `v1` of its own, so the archive's gets a new build id. The record of caught builds goes by id.

**Fix.** `RestoreRules` gives the new id the same record. The version stays stuck until a patch, as any other does.

**Test.** `RestoreRulesTest`, which failed before.
