# An archive that was begun again at once was hollow

**Found by** a tester of release 0.5.0, a model.

**How it showed.** The folder was emptied and claimed again between two segments. `status` showed a sound archive, which lacked its history for good.

**Cause.** The new claim equals the old, so the archivers went on from the numbers in their memory.

**Fix.** `Series.create` requires the object before, both ahead of the write and after it. An archiver that finds a gap starts from what is stored. A random number in the claim would also do, but release 0.5 could not read it.

**Cost.** Two reads of one byte for each object.

**Test.** `LogArchiveTest.aPlaceThatIsEmptiedAndClaimedAgainGetsTheLogFromItsStart`.
