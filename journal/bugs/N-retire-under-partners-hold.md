# A version retired while its partner's recompute held a window of both

**Found by** the simulator, with seed 7052.

**How it showed.** v2 was behind when a recompute of v1 began, and then caught up. `retire v2` passed, though a window that they shared was not sealed. No total was wrong.

**Cause.** A hold lets a window seal only if every owner had allowed that when the hold began. The ledger called a version drained by its partner's progress at the hold, but by its own progress of now.

**Fix.** It asks `Sealing.sealedOf`, as a recompute does.

**Test.** `FenceTest.aVersionIsNotDrainedWhileItsPartnersRecomputeHoldsAWindowOfBoth`.
