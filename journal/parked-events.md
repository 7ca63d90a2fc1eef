# How events from fast clocks take bounded memory

**Problem.** An event waits, parked, until its smallest window opens. Each of a replica's 40 checkpoints held the events that
were parked at the time, up to 16 MiB, and so did its bookmark on disk. With `-Xmx512m`, 2,000 events/s of 1 KB stamped 70 s
ahead killed all three nodes after 309 s, and again at the next start, which loaded every bookmark. And the 16 MiB were first come,
first served: one tenant's 184 large events made every other tenant's early events `unknown`.

## Who needs the bytes

Only a worker does. A replica kept them only so that a worker could start from a checkpoint.

| Option | Verdict (reasoned) |
| --- | --- |
| Fewer checkpoints, or a lower limit | Still the limit times the partitions, and an old log could not be replayed at the same heap. |
| Spill parked runs to files | A second store with its own checksums, snapshots and recovery, for bytes that the log already has. |
| Checkpoints that point back into the log | Workers and snapshots would need a second way of reading. |
| **Leave them out, and start from further back** | Chosen. |

An event is committed by the time that its smallest window closes. So a checkpoint that lacks some parked events is good for
any cursor past the close of the last of their windows, and it says which that is. For an earlier cursor, an older checkpoint
serves, and the replay parks the events again. Trimming uses the same rule, so that checkpoint is always there.

The price is replay: up to `max-future` and a window more. So a replica keeps parked events while they are few (a 160th of the
heap for all replicas together), in its three newest checkpoints. Bookmarks never have them. The simulator gives each replica
room for none, some or all.

## Who waits

Workers still hold the events, so a node parks at most 256 MiB. A tenant may hold no more than is still free, the rule by which
switches share their buffers. One tenant gets about half, many share evenly, and no list of tenants or fixed quota is needed.
Counting starts only when an eighth is used, since every window's first events are parked until its tick arrives.
A new leader does not know who holds what, so a tenant can then take half of what is left once more.

## Measured, with `-Xmx512m` and 6 partitions

| Load of 1 KB events, 70 s ahead | Result |
| --- | --- |
| The folder that the old release died on | Ready in 16 s. Five windows equalled the accepted events. The sixth had 191 more, out of those in doubt when the nodes died. |
| 1,000/s from one tenant, 500 s | All accepted and exact. 22 to 23 MB of heap were live in the sixth minute. |
| 10,000/s from 60 tenants, 480 s | About 280,000 a minute accepted, and the rest `unknown`. 37 to 50 MB live. Seven windows exact. The eighth, during which a node was killed, had 548 of the events in doubt. |
