# A run that had ended could still store its vote

**Found by** a model, in an overloaded upgrade.

**How it showed.** The ledger once reopened with "its vote cannot be stored: NoSuchFileException".

**Cause.** By reading, and not repeated on real nodes. Ratis stores votes under its server's lock, so two writers must be of different runs. Nothing kept a late election or request of an ended run from writing. That could meet the next run's draft or a folder that was gone, or put an older vote over a newer one.

**Fix.** Closing a log waits for a vote that is being stored, and refuses later ones.

**Cost.** None.

**Test.** `FullDiskTest.aRunThatHasEndedCannotPutItsVoteInPlaceOfTheNextRuns`.
