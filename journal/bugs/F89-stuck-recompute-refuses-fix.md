# A stuck recompute refused its own fix

**Found by** the tester of earlier leads, a model.

**How it showed.** The new build got stuck just after the order to replace. `waive` did nothing, and each `patch --recompute` was told to try again
in a moment.

**Cause.** Nothing could follow an order to replace, since the ledger would have left the version's cursors capped.

**Fix.** A hold or a release may follow it, and lifts the cap.

**Cost.** After such a waiver, a sharded ledger may have replaced some shards' rows and not others'.

**Test.** `FenceTest.aReplacementWhoseReplayIsStuckCanBeAbandoned` and `RecomputeRulesTest.aReplacementThatIsStuckGivesWayToAFixOrAWaiver`.
