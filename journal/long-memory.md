# A certain "too late"

This is release 0.3. Since 0.5, [nothing is forgotten for room](remember-is-a-promise.md), and nothing is searched by time.

## The problem

An identity was forgotten just after `lateness`. With `--lateness 1m`, an id sent again after 95 s with a new time was billed twice.
With its old time it was `too_late` and listed for credit, though it had counted, so nothing that was too late could be billed
safely. Peers remember for 1 to 34 days. At 2M events/s a day is 173 billion identities, which fit neither memory nor disk.

## What is promised

An identity is in memory, only on disk, or forgotten. A resend with a new time looks like any new event, so only an index that
every event searches can catch it. A resend with its first time says where to look, so it needs no memory. The
[volumes](identity-volumes.md) of the index each note the range of their events' times, and one that leaves memory is searched on
disk for the events in that range. Later came [a search for every event](new-time.md).

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who decides what is forgotten? | A record in the log; or each replica | Each replica. Room differs by node, and a record would make the fullest one wait for its leader. Each notes the latest event time that it has forgotten, and flags an answer by its own note. So after a failover an answer can turn from `duplicate` to `may_have_counted`, but never to "never counted". |
| How is a miss on disk made cheap? | Read every file of the time range; sort files by time; keep the index file | The index file. With late events, every file of 20 minutes overlaps any time, which is 80 reads or more for a miss. Sorting writes everything twice. Both only reasoned. |
| Who waits for the disk? | The partition's thread; a verdict refined afterwards; the run is put back | The run is put back before it has claimed anything, and judged again with the search's hits. Refining cannot serve backfill, which must know before it claims. The second pass covers what was sealed meanwhile. |
| What had an older release forgotten? | Its files have no times | Nothing later than `lateness` before it stopped. The first barrier in the new format gives that time to every replica, also in a replay. Taking the time when a replica first leads would flag days of events on a follower. |
| And a restored cluster? | Trust the backup; flag all | Flag all up to `max-future` after its founding. The old cluster may have billed events after the backup. |
| How much disk? | A quarter | Also no more than stays free. Dropping until enough is free would overshoot, since a snapshot holds deleted files until the next trim. |

A node gathers what its stores could give up, with the log time of each part, and sets one cut for memory and one for disk. A share
for each store would make an idle partition forget while the node had room.

A day of 15 s generations is 5,760 files a replica, each linked at every trim. So tiny files are merged, and small ones once a node
has thousands. The first rule, 96 files, rewrote identities during a one-minute benchmark.

## A rewound source

`identity-volumes/rewind`: three nodes and the clients on one 8-core EPYC VM. 30 million events are sent, and sent again 45 s
later, past `lateness`, through the Java client. Another client sends 100,000 live events/s. One run each; every verdict was checked.

| The resends are | events/s | live acks, p50 and p99 |
| --- | --- | --- |
| none | | 34 and 58 ms |
| only on disk, at a set rate | 519,000 | 37 and 72 ms |
| the same, out of the page cache | 520,000 | 36 and 65 ms |
| only on disk, flat out | 851,000 | 54 and 111 ms |
| in memory, flat out | 1,105,000 | 69 and 122 ms |
| never sent before, flat out, and so also listed as late | 184,000 | 59 and 277 ms |

The VM's disk is quick, and may be cached by its host. A slow disk was not tried.

## Checks

The simulator's replicas each forget at their own pace, and its searches take up to 1.5 s. Of 100 seeds, `TooLateIsCertain` failed 90
when the flag was never set, 66 when a run did not wait for its search, and 30 when a file's range left out late events. Those seeds ran
a small model of the store. Every 25th now runs the real one on files, at 1.4 times the cost, and 17 of 20 such seeds failed when a new leader's screen was taken
for complete. They did not notice a start from files after a gap, which is left to the store's own model test.

## What went wrong

- The flag is a bit in the verdict's code, and the client's decoder took it for a malformed reply and sent the run again for ever.
  HTTP passed, since the node that was asked also led. The test on real nodes hung, which is how it showed.
- A volume that is rebuilt on disk must not pass through memory. The leader's filter would not know its identities, the search on
  disk would skip it, and the answer would be "never counted". This was found by reading, before it ran.

## What it costs

A snapshot holds all that is remembered, so filling an empty replica copies up to a quarter of a disk. Its files are too many to
check at a start, so damage in an old one shows only when it is read or copied. While a stuck version holds up trims, the snapshot
keeps files that the store has given up.
