# One cluster in three regions

**Aim.** With regions 30, 50 and 70 ms apart, ack p99 is within three round trips, which is 210 ms. When one region is lost, acks are back in 3 s, and totals are exact.

[three-regions](regions/three-regions) runs the nodes on loopback, behind a proxy that holds bytes back. The kernel had no netem, so nothing here shows lost packets or TCP's windows. Nodes, sender and proxy
shared six cores, and the disk was shared with other work. The floor is one round trip to the farthest leader, and one to its nearer follower: 120 ms, or 140 without the middle region.

## Measured

One run a row. Each figure is the median of four 5-s intervals, just before the loss or once it had settled, with the worst in brackets. Every total was exact.

| Code | Nodes, events/s, loss | Ack p50 before, ms | p99 before | p99 after | Gap in acks, s |
| --- | --- | --- | --- | --- | --- |
| As it was | 6, 10,000, r0 cut | 143 | 192 (227) | 246 (309) | 1.6 |
| | 6, 10,000, r1 cut | 146 | 199 (213) | 268 (297) | 1.1 |
| | the same | 144 | 198 (207) | 270 (283) | 1.1 |
| | 3, 50,000, r2 killed | 151 | 218 (237) | 143 (273) | 0.5 |
| Several requests out to a follower | 6, 10,000, r1 cut | 142 | 191 (204) | 232 (249) | 1.0 |
| And several batches out in a log | 6, 10,000, r0 cut | 121 | 162 (215) | 157 (160) | 1.3 |
| | 6, 10,000, r1 cut | 131 | 164 (171) | 200 (229) | 1.1 |
| | 3, 50,000, r2 killed | 128 | 165 (590) | 106 (183) | 0.5 |

The first 20 s of a run are left out. They had intervals with a p99 of up to 1.2 s, with or without the changes, and so had up to 0.7 s when a region returned.

## What had to change

**The guess was that the timers of elections would have to.** They did not: the shortest is over ten round trips.

**Two places waited for the last of their kind:** a leader for each follower's acknowledgement, and a log for its last batch. Nearby that is right, since a busy log then gets fewer and larger entries. Mending only the first gained
next to nothing before the loss, because the second hid it. Both now go by the quickest round trip that they have ever seen, since load makes most of them slow and only distance makes all. A leader that has once been quick behaves as before.
A distant log writes up to four times as many entries, within its usual beat. That cost was not measured. A disk whose every sync takes over 20 ms counts as distant too.

**No rush of rebuilds.** After a minute, control would have copied a third of all data between the two regions that were left, and back again later. A zone of several nodes that is wholly down now gets 15 minutes, and then one copy at a time
into each node. Meanwhile its replicas are [voted out](vote-out.md), so a reboot elsewhere needs no operator. The price is 14 more minutes with two copies. `drain` ends the wait.

## Left

- Leaders are spread evenly, not near their senders.
- A leader hands over from a link that turns slow only if all its followers once answered within 40 ms. Between regions, it falls to control to notice.
- A read takes 110 to 150 ms, since it goes to the ledger's leader.
- Handing leaders over is slow between regions. One round of three gave its interval a p99 of 0.9 s. Why was not traced.
