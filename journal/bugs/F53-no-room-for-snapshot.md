# A returning node never caught up once sealed history was half of its disk

Found by the tester of replication and disks, a model.

**How it showed.** Its replica of the ledger stayed behind with no warning, though the history fitted.

**Cause.** The old snapshot stayed while the new one was copied.

**Fix.** A replica that has no room for both gives up its own, if that makes enough room, once two other members are sound and hold all that it does ([the design](../last-good-copy.md)). `status` has the failure meanwhile.

**Cost.** That replica passes the gate again.

**Test.** `LastCopyTest.aReplicaWithNoRoomForTwoSnapshotsGivesUpItsOwnOnlyWhileTwoPeersAreSound`.
