# A replica with a full disk freed nothing

**Seen** in the main job at full size. Fifteen minutes after `retention --remember 600s`, one node still held 6.7 GB of identities, and took no entries.

**Cause.** A store looked for what had expired only as it applied an entry, and a follower that is short of disk refuses entries. So the one replica that needed the room never made it.
Where the log had been trimmed there was a second lock: the snapshot links the old files, and the next snapshot waits for entries too.

**Fix.** A replica that has applied nothing for 5 s forgets what is due by its own log time, which is never ahead of its leader's. If its disk is low and it does not lead, it also makes its snapshot again at the same index, without those files.
That goes the way of a snapshot that a peer has replaced: the replica closes, sets the old one aside, and deletes it once two peers are sound.

**Why no test saw it.** `FullMemoryTest` shortens the span of a node that is out of memory, and such a node still applies ticks. `chaos` ends its full disks from outside.

**Tests.** `LongMemoryTest.aShorterSpanFreesRoomAlsoWhereAFullDiskLetsNoEntryIn` and `ShrinkSnapshotTest`. On real nodes, the cases `stuck` and `trimmed` of [`fill.py`](../room-follows-growth/fill.py).
