# Open: a caught jar's windows from before a move stay fit for an invoice

**Found by** a tester of the fixes, a model.

**How it showed.** A job lost an addition, and was caught after a planned move, with the same jar and settings. `export` gave 5 for 1,005, where it refuses without the move.

**Cause.** `LateAdditions.addOwned` and `DoubtRules.sameJobAs` know only this cluster's epochs and builds.

**Fix.** None yet, and none was tried. The lead is to keep each era's builds in the backup, and to doubt the matching owners of former eras.

**Cost.** None.

**Test.** `LateAdditionInvoicesTest.aCaughtJarsWindowsFromBeforeAMoveAreRefused`, which is expected to fail.
