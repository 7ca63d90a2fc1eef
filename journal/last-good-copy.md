# A replica never destroys what may be the last good copy

Each reader used to decide for itself what damage was, and there was one remedy: delete the snapshot and the log, and wait for a
leader. That is safe for one replica at a time. But a lack of descriptors, a wrong owner, or a bad file that a snapshot has spread meets all three together.

## What damage is

`DamageException.isDamage` alone decides: a failed checksum, a wrong length, a missing file, or the system's error for a bad block.
Anything else is tried again, or ends the process, and leaves the files alone. Java and RocksDB give the system's error only as text. Under a locale
that translates it, a bad block is not recognised, and the node exits instead of repairing itself. That is the safe side.

## A damaged snapshot costs only itself

The manifest still says where the log begins. So the replica runs Raft without its state machine: it votes, takes entries, and can be elected
to hand its log on, as one that is still loading does. Meanwhile it asks each peer for a sound snapshot. Replicas trim at different entries, so if the
peer's is older, the peer also gives the entries between the two. Only when the copy has passed its checks is the damaged one moved to `set-aside`.

Moving the snapshot and the log aside at once would have been less code. But two replicas that did so together would leave an entry that only they held in two
folders that nothing reads, and the group stopped. A replica that stayed closed until it was mended would keep its peers at the gate.

Snapshots of different replicas share no file, unless one was copied from the other. So a peer supplies a whole snapshot, not one file. To keep damage from gathering on all three, each
replica reads its snapshot once a day.

If no peer can supply one, [parity](bugs/BK46-damaged-segment-stops-a-log.md) may mend the file. Failing that for some seconds, a replica makes do: its machine starts from the damaged snapshot, provided that only tables of sealed history or identity files are damaged, which
every read checks. A read that meets the damage takes that replica out again for a few seconds, so that another answers. It is never `current`, and offers its snapshot [only as a leader](bugs/N-stalls-beside-a-dead-member.md), to a follower that cannot go on without it. RocksDB
does not compact meanwhile, since a compaction that met the damage would end all writes. That is enough to read every window and take a backup, and meanwhile the ledger
[merges two damaged histories](bugs/family-2-one-file-costs-all-history.md) window by window.

## Set aside

Log files after a cut or a gap, and a snapshot without a manifest, go to `set-aside` too. It is emptied when the replica is current. There is one
exception, without which a small disk could never catch up: a replica that is short of room deletes what is set aside, or even its own snapshot and log, once two other members
report a running machine and a log at least as long.

## The commit mark

Three logs that are all cut pass each other's gate. So each replica notes, once a second, an entry that it knows to be committed, in a file that no repair touches,
and reports it to its peers' gates. Any leader that Raft could rightly elect has that entry, so the mark never refuses a good one.

Comparing the log with the ledger's cursors was the first idea. But a new leader must take events while the ledger is down, and its first ticks erase the evidence. The mark also covers
control and the ledger, and entries that no worker has read. It does not cover the last second, or the last half minute before a power cut, since it is not synced.
That breaks no promise: two disks of one group that lose entries are already past what is survived. To cover it, each acknowledgement would need a second sync, to a file on the same disks.

## What an operator sees when every current snapshot is damaged

Every file is kept, and the nodes stay up. If only sealed history or indexed identities are damaged, the group goes on, and a call that meets the damage gets 503
until another replica leads. Otherwise the group stops, as the ledger does if it cannot read its adjustments or newest windows, and a log if the damaged identities have no index yet. A stopped ledger refuses
no events, but gives no reads and no backup. Replicas mend sealed windows from each other, given room for three more copies.
