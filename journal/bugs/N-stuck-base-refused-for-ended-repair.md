# A stuck base's recompute was refused for a repair that had ended

**Found by** a tester of guards, a model.

**How it showed.** One candidate's windows were repaired from two bases, and the earlier base was stuck. Its `patch --recompute` was refused, since the windows "are taking" the other base's rows.

**Cause.** Control took a repair to have ended once the candidate had sealed past it, which the stuck base prevented.

**Fix.** A command's entry lists the versions that the ledger still holds. Older entries have no list, and do what they did.

**Test.** `RecomputeRulesTest.aRepairEndsWhenTheLedgerSaysSoThoughAStuckBaseLetsNothingSeal`.
