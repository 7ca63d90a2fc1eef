# Two restores with one charter wrote into one archive

**What happened.** A restored cluster was lost. Its machines were wiped and founded again with the files that they had, and the old archive was restored once more. That worked, and `status` showed a fresh `archived_through`.
But the new archive could not be restored: the nodes stopped with "ticks after ... follow ...".

**Why.** An archive's owner is a cluster's id and its first tick, so that a second founding from one charter is another owner. A restored cluster keeps the lost one's first tick. So both heirs were the same owner, and the second built on the first one's cuts.
By reading, it would also have gone on from the first one's segments, which have the events that were resent to both.

**The fix.** `restore` refuses, before it changes anything, if the cluster's own archive has data under that owner, or if the archive to restore descends from a cluster with its id. A new `init` takes seconds.
Putting the restore's time into the owner would need no refusal. But the sink and the Kafka source tell a loss by the cluster's id, so one id must not serve twice anyway.

**What is left.** It goes unnoticed if the charter names no archive, and both heirs are given the same one later by `retention --archive`. It also does if the first node cannot reach the new archive during the restore.

`ArchivedOldDisksTest#aCharterServesOneRestore` tests it, and the story `charter` of [the rig](../testing-0.7/restores/losses.py) showed it.
