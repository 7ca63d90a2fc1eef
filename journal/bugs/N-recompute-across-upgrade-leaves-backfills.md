# A recompute that crossed the upgrade left its backfills wrong

**Found by** the tester of the operator's tools, a model.

**How it showed.** 0.3.0 began a recompute and 0.4.0 finished it. The window was right, but its export had 1,001 for 2.

**Cause.** The order to replace took its reach from the hold, which had none, and `StaleBackfills` skips such orders.

**Fix.** Control gives that order a reach. It does so only for an entry with `logAfterS`, so older entries do what they did.

**Limit.** If 0.3.0 had already ordered the rows replaced, the changelog's upgrade step applies: `restate` those windows.

**Test.** `OlderEntriesTest.aRecomputeFromBeforeTheUpgradeReachesItsBackfillsUnlessAnOlderEntryEndedIt`.
