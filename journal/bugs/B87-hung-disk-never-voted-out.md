# A node with a hung disk was never voted out

**Found by** a tester of replication, a model.

**How it showed.** One node's disk was frozen, while its process ran on. `status` had no warning. When another machine rebooted, no event was accepted until the disk was back.

**Cause.** Any report counted as attendance, so the member was never missed. But it answered a new incarnation only after storing it, which hung.

**Fix.** A replica watches its writes. Once one has taken 5 s, it says so in `status`, refuses entries and votes, and marks its reports. Those still count at a gate, where it answers without storing, as on a full disk. They are no attendance, so it is voted out. Falling silent altogether was turned down: a reboot before the vote-out would then still stop the group.

**Cost.** A disk that stalls for over 13 s has its member voted out and taken back. Control does not move its replicas by itself; the warning advises a drain.

**Test.** `HungDiskTest`.
