# An archive that began soon after a retirement could not be restored

**Found by** a tester of release 0.5.0, a model.

**How it showed.** `restore` was refused for a missing jar.

**Cause.** Only deployed versions have their jars archived, and the restore deployed the retired one again.

**Fix.** That of [B9](B9-retired-version-bills-again.md).

**Cost.** None.

**Test.** `RestoredVersionsTest.aRetiredVersionStaysRetired`.
