# One early read after a restore ended every level on its node

**Found by** seed 18936 of the simulator, and shown on real processes by a tester, a model.

**How it showed.** A sealed span billed 0 for 32, and that node went on billing 0 from the checkpoint that the read had left.

**Cause.** Until the ledger heard which levels the first job defines, it answered as if there were none.

**Fix.** A cluster that was founded for a restore answers 503 for its own windows' levels until it knows. Control says that there are none by fencing the first build, which 0.5.0 can read. A node deletes the checkpoints of 0.5.0.

**Cost.** One more epoch in such a cluster. The first read after the upgrade folds history again.

**Test.** `LevelHistoryTest.aRestoredClusterSaysNothingOfLevelsUntilItKnowsThoseOfItsFirstJob`, and `UnsureLevelsTest` for a job with none.
