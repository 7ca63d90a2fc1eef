# A waiver emptied a repair that still passed for done

**Found by** the simulator, seed 9399 at 5977fcdf.

**How it showed.** A window sealed with the candidate's 3570 in place of the base's 14280, though the trail said that it had the base's rows, and no order had abandoned the repair.

**Cause.** An operator's `waive` came after the order to replace, before the ledger had carried it out, and while the ledger did not answer control.
Control took that silence to mean that the recompute had finished, and so ended the guard without a release. The ledger dropped the guard's rows, found nothing
to put in place, and counted the replacement as carried out.

**Fix.** While the ledger is silent, a waiver is refused if the version's last recompute got as far as the order to replace. Once it answers, the waiver abandons an unfinished one, as before.
Control logs results, so no old entry changes its meaning.

**Not chosen.** A release whenever the ledger is silent: the trail would call finished recomputes abandoned.

**Cost.** Such a waiver must be given again, even if the recompute ended long ago.

**Test.** `RecomputeRulesTest.aWaiverNeverTakesTheGuardsRowsFromAReplacementThatGoesOn`.
