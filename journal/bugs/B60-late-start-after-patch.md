# A late start, accepted after a patch had added its level, never billed

**Found by** a tester of 0.5.0, a model.

**How it showed.** The start was dated just before the patch. It counted in the level's row, and later spans billed 0 for 64.

**Cause.** A level was defined from the patch's time on, and a change at an undefined time ended at once.

**Fix.** A change from within the lateness before such a patch holds. So does one from the backlog of a stuck version, which was lost the same way. The old build may have passed over a later stop of that key, so [the log is searched for that](BN-late-start-outlives-its-stop.md). This holds for patches made at cluster version 2, since sealed spans must not change. See [the options](../levels-and-doubts.md#a-start-from-before-the-patch).

**Cost.** A new optional field in a build's levels, and one in the ledger's answer about them.

**Test.** `UnsureLevelsTest.aLateStartBillsThoughItIsDatedBeforeThePatchThatAddedItsLevel`, and `LevelFoldTest` for checkpoints.
