# Open: a plain patch after a recompute reprices earlier backfills

**Found by** a tester of the fixes, a model.

**How it showed.** A window had 100 in time and a backfill of 1,000. A recompute doubled the price, and a plain patch set it to 5 before the seal. The invoice was 5,200 for 2,200, in 0.5.0 too.

**Cause.** `Recompute.mender` and `Mender.buildOf` take the version's build at the seal, not the recompute's.

**Fix.** None yet, and none was tried. The lead is to keep the recompute's build, as `KeepBuild` does for a restatement, and to mend with it.

**Cost.** None.

**Test.** `PatchAfterRecomputeTest`, which is expected to fail.
