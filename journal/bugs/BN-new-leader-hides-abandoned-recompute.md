# A new leader did not say that a recompute was abandoned

**Found by** a model's test of every pair of commands, in the simulator.

**How it showed.** `waive` abandoned a `patch --recompute`, and control's leader died. The patch's reply said only that the windows are computed again. They kept the old price: 998.8 for 888.8.

**Cause.** A reply named a waiver only if that came after the leader had taken the command. The new leader took it when it was sent again.

**Fix.** For a command that is decided already, any waiver of the version's last recompute counts.

**Cost.** If the version had no unsealed window, such a reply can name an older waiver.

**Test.** `RecomputeRulesTest.aNewLeaderAlsoSaysThatARecomputeWasAbandoned`.
