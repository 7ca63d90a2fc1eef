# Headroom

## The problem

The [check of the last seconds](bugs-found-by-faults.md#the-check-at-ed05719) failed at Meterline's own size, which had passed before. After the first kill the backlog grew to 48 s and never
cleared, though the nodes were 11 to 29% idle. Either a change had broken it, or those machines were slower.

So two clusters of six 3-core VMs ran side by side at 2M events/s, with the build that had passed and the one that had not. With no fault both had an ack p99 of 165 to 180 ms, and a node took 0.6 of a core. After 15 minutes
[a spinner](acks-first/slow-core.c) took two fifths of every core, and a node was killed every 80 s. Both collapsed alike: 70 s behind after 200 s for the older build, and 61 s for the newer. It was no regression.
But a cluster that falls behind for good with CPU to spare has a fault.

## The client's memory was the limit

The Java client holds a batch until its slowest partition answers, and blocked at 64 MiB. That is about a million events, or half a second of Meterline. So once any one node took over
half a second, every node got less than the offered rate, and the backlog could only grow. It also meant that a failover stopped all partitions after half a second, not only the lost node's.

Each row is one run on slowed cores, with 3 minutes of lateness, and a node frozen for 15 s in every 45.

| Client's memory | Time between entries | Machines | Worst wait for an ack | At the end |
| --- | --- | --- | --- | --- |
| 64 MiB | 125 ms | A | 32 s | still growing |
| 64 MiB | 300 ms | B | 23 s | still growing |
| 512 MiB | 125 ms | A | 4.9 s | keeping up |
| 512 MiB | 300 ms | B | 24 s, with one node marked slow | level |
| **256 MiB** | 125 ms | A | 6.0 s | keeping up |
| **256 MiB** | 125 ms | B | 14 s | cleared |
| 256 MiB | [up to 375 ms when saturated](headroom/stretch.patch) | A | 4.2 s | keeping up |
| 256 MiB | the same | B | 33 s | halved |

The default is now an eighth of the heap, from 64 to 256 MiB. It does not make such machines meet the 3 s target, but they recover.

It has a price. A saturated cluster is given more at once, and its windows are later: from the second freeze on, the latest was 3.4 to 9.3 s late in the runs with more memory, and 4.3 and 0.9 s with 64 MiB. An
earlier run with 64 MiB had 7.5 s. Flat out, `bench` and `load` keep 64 MiB, since their memory is always full and more would only be a longer queue.

Freeing a batch's memory partition by partition was not built. The results of the whole batch must be kept anyway, and one stalled partition would still fill it.

## Heirs

In [two long failovers](bugs-found-by-faults.md#two-long-failovers), an election had given several groups to one node that was already busy. A trace on slowed cores showed it again: a node with no idle time won three of the five groups that were lost, while
three other nodes led two, one and none. A lot knows nothing of load, and each group drew its own.

Control now names one follower of each group as its heir, every second: the one with the least CPU, counting what it would already inherit from the same leader. The heir stands first. Only control sees all of a node's groups at once.

Two rivals must read the same answer, or each yields to the other for a second. So a follower takes no new word once its leader has been silent for 450 ms. If both or neither were named, the lot decides.

**I could not measure a gain.** Side by side on slowed one-core VMs, nine freezes each, the old build's worst gap was 4.3 s, with three of 3 s or more. The first version of heirs had 5.7 s and six on one set of machines, and 4.0 s and three on another. The sets
differ by more than any effect. It stays because it replaces a coin with the facts, and because it made the logs' own flag for slow nodes needless.

That first version ruled out every node that was slow of late, as the flag had. On a cluster where half were marked, the others ended up leading six groups each. A marked node now counts as saturated. My second version also
counted the groups that a node leads, and a review showed a slow node inheriting 13 of 25 groups because it had shed its own. That count now only breaks ties.

Two smaller things came from the same traces. A slow node may give leaders to a busy one during a failover. And a replica that is elected but still loading no longer marks its node slow: after a power cut, nodes that led nothing had the mark.

## Other options

| Option | Result |
| --- | --- |
| Heap regions of 8 MiB on small nodes | **Kept.** Large arrays had started a marking every few seconds. Over 150 s on nine nodes, marking fell from 14 to 3.5 CPU-seconds and all collection from 26 to 13, of about 570. The largest process grew from 1.3 to 1.7 GB. |
| Stretch the time between entries while a node is saturated | Better in two of four pairs, level in one and worse in one. A fixed 300 ms saved only 8% of the CPU, though entries are most of the cost. Not kept. |
| A round of requests every 30 ms instead of 10 | No change that I could see. Reads, heartbeats and entries make as many packets. |
| Lower RocksDB's compaction | Not tried. It took a fifth of a restarted node's core, but the library offers only nice 19, which could stall sealing. |

Flat out on 32 cores, by turns, a million events cost 1.21, 1.07 and 1.05 CPU-seconds before all this, and 1.09, 1.01 and 1.08 after. That is no change.

## Wrong guesses

- That the collapse came from reading identity files that no longer fit in the page cache. It happened with 3 minutes of lateness too, and disks were a third busy.
- That it came from the cost of entries. They did cost more than their events, at 750 syncs a second on each node, but fewer of them did not stop it.
- That my first two clusters at this size showed it. They had filled a disk of 8 GiB.

These VMs also take 3 s to touch a GB of fresh memory, and three of nine ran a fixed loop at half the speed an hour later. That is why only the large differences above count.
