# The last copy of a first history could still be deleted

**Found by** CI.

**How it showed.** Now and then, `VoteOutTest.aSecondHistoryThatHasMovedOnCannotRemoveTheLastCopyOfTheFirst` found that copy gone.

**Cause.** By reading, either of two races. The second history took over the survivor's later era though that was no longer a member, and then looked like its heir. Or the word of a member that had not caught up was taken for a tombstone's.

**Fix.** Only a member's later era is taken over, and the survivor waits for a member that has caught up.

**Test.** `ErasTest` shows the first. The second has no directed test.
