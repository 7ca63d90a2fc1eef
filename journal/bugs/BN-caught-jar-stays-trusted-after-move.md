# A caught jar's windows from before a move or a restore stayed fit for an invoice

**Found by** a tester of the fixes, a model.

**How it showed.** A job lost an addition, and was caught after a planned move, with the same jar and settings. `export` gave 5 for 1,005, where it refuses without the move.

**Cause.** `LateAdditions` and `DoubtRules` knew only this cluster's epochs and builds.

**Fix.** Each era has the hashes of its builds' jars and settings, and so has an order to doubt. `EarlierAdditions` applies one cluster's rule to every era with that code.

**Cost.** Those windows' events are gone, so they stay incomplete. A file from before cluster version 2 has no hashes, and its windows stay unmarked. An archive of 0.5 has those of each version's last build.

**Test.** `LateAdditionInvoicesTest.aCaughtJarsWindowsFromBeforeAMoveAreRefused`, and `RestoreTest.codeThatIsCaughtTwoRestoresLaterSpoilsOnlyItsOwnWindows`.
