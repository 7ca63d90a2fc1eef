# A disk that another program fills at once ends its node

**Open.** One fix was tried and taken out.

**Found by** the check of the promises, a model.

**How it showed.** Under load, another program took all but 256 KiB of a leader's disk in one call. The node exited within a second. Once there was room it started and caught up, with no work on its folder.
With little load it stayed up, in two runs of two, since [its replicas stop taking entries](K11-full-follower.md) before they need a new block.

**Cause.** A node looks at the free space ten times a second. A write in between fails, and a failed write of a log or of sealed history ends the process.

**The try.** A log that met a full disk ended only its replica's run, which began again once there was room. In five runs on a real cluster the node still exited in three, as it reopened a replica or RocksDB.
In one it lived, but not every replica had caught up two minutes after there was room, for a reason that was not found. An exit is better than that. A fix needs every write of a node to be one that can be tried again.

**Test.** `FullDiskTest` expects the exit, and so fails once this is fixed.
