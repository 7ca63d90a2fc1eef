# A stuck recompute refused its own fix

**Found by** the tester of earlier leads, a model.

**How it showed.** The new build got stuck just after the order to replace. `waive` did nothing, and each `patch --recompute` was told to try again
in a moment.

**Cause.** Nothing could follow an order to replace, since the ledger would have left the version's cursors capped.

**Fix.** A hold or a release may follow it, and lifts the cap.

**Failed try.** At first a release let windows seal at once. In a sharded ledger the root then sealed a window that a slower shard went on to replace,
in 5 of 6,000 seeds of the simulator. Now the windows stay held until every shard is past the order's tick, and a shard reports no progress to a root that
lacks its newest hold. `AbandonedReplacementTest` shows both.

**Cost.** After such a waiver, a sharded ledger may have replaced some shards' rows and not others'.

**Test.** `FenceTest.aReplacementWhoseReplayIsStuckCanBeAbandoned` and `RecomputeRulesTest.aReplacementThatIsStuckGivesWayToAFixOrAWaiver`.
