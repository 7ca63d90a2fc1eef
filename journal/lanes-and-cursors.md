# Lanes: keeping shadows and standbys from holding a window up

## The problem

A window is final when its owners have committed in every partition. Two kinds of version must never be waited for: one
that is deployed and owns nothing, which may be dead, and one that runs in shadow, which is expected to be wrong, slow or
to throw. During a guarded ramp the base is both an owner and a shadow, of the buckets that it gave up.

## Options for shadows

| Option | Why not |
| --- | --- |
| One stream a version, with shadow rows flagged | An event that makes the base throw in its shadow would stop the windows that it owns. |
| Two streams in one process | A hang or a full heap in the shadow restarts the owner's process too. |
| A process and cursors for each (version, role): a **lane** | Chosen. It costs a JVM on each node while a shadow runs, and one more copy of the log through a pipe. |

These were weighed by reasoning about failures; only lanes were built.

Both sides of a comparison are cut at the window's close, so they have the same `as_of` without the shadow keeping any
amendments. The price is that late events are not compared on trial; [a guard](guarded-sealing.md) compares them. A comparison that is not done 30 s or one window after the
close is dropped, and the shadow's cursors skip ahead, so a dead shadow holds no log either. It is reported against the
shadow only if the owners had finished; otherwise the delay may be a dead machine's.

## Options for standbys

The starting design made cursors at deploy and had the ledger work out in which ticks a version could have no rows. The
first sketch of that kept a list of each version's stints, and let a commit jump the gaps between them.

What was built is one number a lane: the log time at which the last window that it has opened will seal. A cursor at or
past that time is carried over each tick by the ledger itself. Cursors are made when an epoch first names the lane, which
is before any tick at which it can have a row, so the ledger needs no deploy record. A version that is ramped again
while its old cursor lags just replays an idle stretch.

The same answer drives the node. Each reply from the ledger lists the lanes that it is waiting for in a partition; the
node feeds exactly those, and may trim the log before the lowest. A node keeps no account of its own of who needs what.

## The snapshot holds the identity files

The starting design kept identities out of Raft snapshots, and rebuilt them from the log. That ties the log's retention
to 20 minutes: at 2M events/s and the 63 bytes an event of that time, 450 GB over three replicas, which Ratis would also
read at every start. Identity files are immutable and end at checkpoints, so a snapshot hard-links them for nothing, and
the log need only reach back to the workers' cursors. Identities then take 12 bytes each on disk, and how long the log is
kept for audits is the operator's choice.
