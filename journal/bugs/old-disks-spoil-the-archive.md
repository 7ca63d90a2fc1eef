# A group that went back to an old disk spoilt the archive

**What happened.** A log went on from old copies, or all machines came back from their images. The cluster ran on, and `status` showed a fresh `archived_through`. It was then lost.
Every restored node stopped with "ticks after ... follow ...", and `restore` never ended. With a fork that no such check notices, the restored log would have lacked events that were accepted afterwards.

**Why.** An archive names entries by group and index, and a cut builds on the one before. Both assume that an index has one entry for ever. A group that goes back writes those indexes again, so a cut had the given-up entries first and the new ones after them.
The simulator never takes a disk back while it archives, so no seed could show it. It was found by reading the comment "all replicas have the same".

**The fix.** Each unbroken history is a `Line`, with its own objects. The next begins when a group is read below the last cut's index, or when the trail has a new `declare-current`.
Its first cut builds on nothing, and the earlier line expires with its last cut. A note in the store keeps the decision, since the group may pass the old index before the upload ends.

| Option | Against |
| --- | --- |
| Compare Raft's terms | An old disk has an old term, so both histories may use the next. |
| Compare the last archived entry with the log's | A tick is the same in both, and runs that no cut took stay beyond it. |
| Delete the state and begin again | No restore is possible until the upload ends, on a day when machines are failing. |
| Upload again only the group that went back | `declare-current` does not always say which did. So a harmless one costs a whole upload too. |

**What is left.** Both signs can be missed together: the group passes its old index while another has no leader, and the trail never hears of the command, or there was none. A hash chain over each group's entries would close that.

`LineTest` and `ArchivedOldDisksTest` test it, and the story `declared` of [the rig](../testing-0.7/restores/losses.py) showed it.
