# A node exited when it started on a full disk

**Found by** a tester, a model.

**How it showed.** A node that had ever given up a replica could not start on a disk with no free block. Any other started, and waited for room.

**Cause.** Each start finished the removal again, and with it wrote the tombstone that it had just read.

**Fix.** A start only deletes what is left. A node with an empty folder exited too, and now waits for room before it does anything else.

**Test.** `MoveTest.aNodeThatHasGivenUpAReplicaStartsOnAFullDisk`, and `DiskRoomTest` in `raft`.
