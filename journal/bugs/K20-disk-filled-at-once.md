# A disk that another program fills at once ends its node

**Open.** Two fixes were tried, and neither was kept.

**Found by** the check of the promises, a model.

**How it showed.** Under load, another program took all but 256 KiB of a leader's disk in one call. The node exited within a second. Once there was room it started and caught up, with no work on its folder.
With little load it stayed up, in two runs of two, since [its replicas stop taking entries](K11-full-follower.md) before they need a new block.

**Cause.** A node looks at the free space ten times a second. A write in between fails, and a failed write of a log or of sealed history ends the process.

**The first try.** A log that met a full disk ended only its replica's run, which began again once there was room. In five runs on a real cluster the node still exited in three, as it reopened a replica or RocksDB.
In one it lived, but not every replica had caught up two minutes after there was room, for a reason that was not found. An exit is better than that. A fix needs every write of a node to be one that can be tried again.

**The second try.** The write of a log's block and that of a vote were repeated in place until there was room, so that a full disk looked like a stalled one. A leader's tmpfs was filled to the last byte for 70 s under load.
In two runs of two the node lived, its leaders moved, and every replica was current 30 s after there was room. Acks paused for about 2 s, against 0.8 s in a run where the node exited. This is the more promising way, but it is only part of a fix.
By the code, a failed sync, a new log file, sealed history, row files and a backlog of identities still end the node. And a replica that waits cannot be closed, so a node that its own logs have filled might never free them. That was not tested.

**Test.** `FullDiskTest` expects the exit, and so fails once this is fixed.
