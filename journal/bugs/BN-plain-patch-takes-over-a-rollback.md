# A plain patch took over the recompute of a rollback

**Found by** a model's test of every pair of commands, in the simulator.

**How it showed.** `patch v2` came just after `rollback --recompute`, and both exited 0. The open window had the patch's price for all its events: 944.35 for 1,109.35.

**Cause.** A plain patch waited only for a recompute that replays the log. This one took the guard's rows. After the patch those no longer fitted the version's code, so it began again as a replay, with the new build.

**Fix.** A plain patch waits for both kinds.

**Cost.** If the base is stuck, a plain patch of the candidate is refused after 20 s.

**Test.** `CommandPairsTest.aPlainPatchDoesNotTakeOverTheRecomputeOfARollback`.
