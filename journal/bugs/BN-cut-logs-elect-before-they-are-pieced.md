# After a power cut, damaged logs elected a leader before they were pieced together

**Found by** a tester of the fixes to replication, a model.

**How it showed.** With one node down, the power failed, and each of the other two logs had a bad bit in a different entry. 3,000 of 6,000 accepted events were billed, and `status` was clean. In another run a committed move was undone.

**Cause.** [Piecing](../piecing-a-log-together.md) began only if a commit mark was ahead of the cut logs. A mark is not synced, so the power cut had set it back. The cut logs elected a leader, and then deleted what they had set aside.

**Fix.** A replica that has set files aside keeps its gate closed until an attempt with all the peers that answer finds nothing more. It need not if they are two or more, and have all caught up.

At first an attempt that failed, as on a full disk, counted as made. Now it is repeated, and only `declare-current` ends the wait.

**Not covered:** a peer of 0.5 cannot give its remains. The commit mark is then the only guard, as before.

**Cost.** Such a replica passes its gate a round or two later, and may reopen once more.

**Test.** `RefillTest.theOnlyTwoCopiesAreDamagedAndAPowerCutTakesTheirMarks` and `cutLogsWaitForTheRoomToBePiecedTogether`.
