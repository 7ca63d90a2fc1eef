# After a restore, the sink deleted the lost cluster's levels

**Found by** a tester of backups, a model.

**How it showed.** A level of 80 that only PostgreSQL had was in no table after the takeover.

**Cause.** The copier of levels deleted its rows whenever its cluster changed, and the takeover knew nothing of them.

**Fix.** Levels are only replaced in place, and never in an incomplete window. See [the design](../sink-right-or-fails.md).

**Cost.** None. What 0.5.0 has deleted is gone.

**Test.** `SinkAfterLossTest.theLostClustersLevelsStayAndThoseOfALostCorrectionAreSetAside`.
