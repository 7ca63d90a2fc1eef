# A version could retire while its rows were being replaced

**Found by** the simulator, once it gave commands in any order.

**How it showed.** The ledger was silent, and `retire` passed just after an order to replace. The version's hold never ended, and windows stopped sealing.

**Cause.** Without the ledger's word, only a hold counted as a recompute under way.

**Fix.** Without it, a version that has ever been recomputed does not retire.

**Cost.** Such a `retire` must wait until the ledger answers.

**Test.** `RecomputeRulesTest.aVersionWhoseRowsMayStillBeReplacedDoesNotRetireWhileTheLedgerIsSilent`.
