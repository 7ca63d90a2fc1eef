# An unreadable block was never repaired

Found by the tester of replication and disks, a model.

**How it showed.** Under btrfs, a flipped bit gave EIO. The node exited at every start, or a move from that leader never ended.

**Cause.** Only a failed checksum counted as damage, and the leader swallowed other errors.

**Fix.** EIO is damage at that place, in a log, a bookmark, a record or a snapshot. Other errors in reading a log show in `status`.

**Cost.** None.

**Test.** `DamageExceptionTest`, and `LastCopyTest.aFileThatTheSystemCannotReadIsReplaced`, which gets a real EIO from `/proc/self/mem`. EIO in the middle of a log needs root, and was checked on btrfs.
