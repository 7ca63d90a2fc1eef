# One bad file cost a replica all its sealed history

Found by the reviewer of the code, a model.

**How it showed.** By reading: with a different flipped bit on each replica, a full restart deleted all three snapshots.

**Cause.** A damaged snapshot was deleted before any peer was asked.

**Fix.** It stays until a peer's sound one has arrived ([the design](../last-good-copy.md)). Each snapshot is read once a day. If all three are damaged nothing is deleted, `status` names the files, and the replicas serve what each can read.

One of them then writes its history anew. It copies a peer's damaged snapshot, and takes from it each window whose rows it cannot read itself. A sealed window never changes, so the peer's age does not matter, and its header must be the same.
On a real cluster with a different flipped bit on each node, all three were mended within ten seconds of their start, and every window had its exact count.

**Wrong turns.** Merging key by key was dropped, since replicas may cut a window's pages differently. The first version compared headers by identity, and so mended nothing.

**Cost.** Up to 16 MiB/s of reading on each node, until the day's round is done. Mending needs room for three more copies, and the log is not trimmed meanwhile. It uses one more peer method, 14.

**Limit.** It needs one replica whose headers and adjustments are all readable, and one peer that can read all the windows which that one cannot. Damaged identity files are not mended, and expire.

**Test.** `SealedSalvageTest` and `SnapshotScrubTest`. In `LastCopyTest`, `snapshotsThatAreAllDamagedInDifferentPlacesMendEachOther` and the two that begin with `whenEverySnapshotIsDamaged`.
