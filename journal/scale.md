# What gives way as machines are added

## The problem

The aim was a design that reaches 1,000 machines, 20M events/s and 400,000 tenants. The parts that all machines share are
the control leader and the ledger leader, and any node may have to talk to every other. Current figures are in
`docs/scaling.md`.

## What was expected, and what happened

| Guess | Result at 200 machines |
| --- | --- |
| Control, with a long poll and a heartbeat from every node each second, would be the first to show. | Its thread took 1% of a core. It is not a concern. |
| The ledger's cost is its average: rows a second times about 100 ns, so under half a core at 1,000 machines. | The average was right, 7.7% of a core, and beside the point. Time to final went from 0.2 s at 48 machines to 1.7 s, and 4.5 s at worst. |
| Gathering requests for each destination would carry HTTP to a few hundred nodes. | The nodes were not saturated (one gateway used a third of its core), but each request waited for the slowest of dozens of one-core leaders. |
| Meterline would be short of CPU on 16 cores. | It needed 8, and was short of memory: identities alone need more RAM than comes with 8 cores. |

The ledger's delay was not profiled. The likely cause is the flush: with 15 s windows every flush is at a window's end,
all 400 partitions send it in the same second, and it must pass through one leader's core and tunnel, to two followers,
within 2 s of grace. Three verifiers also each read whole windows of 320,000 rows through that leader, which took 3 s and
more a read. The two were not separated.

## Options, as seen then

- **Shard the ledger by bucket range.** It divides the burst and the memory. But a window's version and `as_of` must be the
  same on every shard for a whole-window read, so it needs reads at a chosen `as_of`, and a commit split over shards needs
  a cursor in each. It is the real fix, and changes the ledger's stored format.
- **Send rows of open windows all the time,** a slice of the buckets at each tick. That smooths the load, but the rows of
  the last 15 s still have to arrive between a window's end and its close.
- **Keep the ledger's replicas on large machines with no partitions.** It needs only placement, and Meterline's run suggests
  that four cores carry at least half of this burst in time.

## The second curve

The first option [was built](ledger-shards.md), and 940 machines then held the whole load of 1,000. Two other things gave way, and neither
had been on the list.

- **Connections.** At 200 machines one node had 1,678 TCP connections. A node that had not yet found the ledger watched all founders, and no
  link was ever closed. They now ask a few, and close a link that has been unused for a minute.
- **HTTP fan-out**, whose price on real machines was ten times the mock's. See [the relay](relay.md).

Control was again not the problem: 2.4% of a core at 940.

Meterline was tried on as few cores as might hold it, with 4 GiB to a core:

| Machines | Interface | Result |
| --- | --- | --- |
| 8 of 2 cores, default heap | Java client | Held for 15 minutes. Then [the kernel killed two nodes](memory-limit.md). |
| 5 of 3 cores, 1.5 GB heap | Java client | Held. Fewer nodes pay for fewer heaps and workers. With one destroyed, it was 3% short of memory. |
| The same | HTTP | 1.9M events/s, with the slowest machine 90% busy. Stopped after 3 minutes. |
| 8 of 3 cores | HTTP | Held, also with one destroyed. |

In both full runs, ack p99 doubled late on, in one of them at about the time that memory filled. I blamed the reads that confirm a resend, which
are made on the partition's thread. But a node made only 800 reads a second, of 0.06 ms each, and collected garbage for 1.5% of the time. It
also synced 1,300 times a second on a shared disk, and a batch waits for the slowest of 200 partitions. That was not followed further.
