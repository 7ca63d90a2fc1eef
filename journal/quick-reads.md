# A tenant's read, and the way to final

**Problem.** On release 0.4 one tenant's window cost 1.5 ms of CPU and 13 wake-ups, so 200 reads a second were a tenth of Meterline's cost. The targets were 0.2 ms, a p99 of
5 ms under load, and 100 ms to final. **Reads now cost a third of what they did, and miss both targets. Time to final meets its own.**

All runs were on a shared VM whose speed swung threefold within minutes. Builds in one table ran at the same time, once each. Wake-ups are steady, and times are not.

Later, on 32 idle cores at 1M events/s, read p99 was 5.1 ms against 10.6, and the worst time to final 44 ms against 108. Those are [medians of three](honest-bench.md#beside-release-04).

## The floor

A version never goes backwards, and no lease may rest on a clock. So an unsealed read needs one round trip to another replica: three wake-ups with the request's own.
Here a wake-up with its system calls takes about 0.08 ms, and `/healthz` up to 0.2. So 0.2 ms is under the floor, unless reads come fast enough to share wake-ups. At 200 a second they do not.

## Confirming the leader

| Option | Round trips | Verdict |
| --- | --- | --- |
| 0.4: ask the leader, which asks both followers | 2 | |
| Confirm once a beat | 1, and up to 10 ms of waiting | A node gets under one read a beat, so nothing is shared. Not built. |
| Ask the leader for its index, and answer from the follower | 1 | The follower learns of a commit late, and a leader must then never answer from behind it. Not built. |
| **A voucher** | 1 | Built. |

The node that is asked is mostly a follower itself. It notes its term and incarnation after the request has arrived, and sends them with the question. That is the answer that the leader
would have asked it for, and with the leader it makes a majority. The leader checks it as it would that answer, and falls back to asking. A node with no replica of the ledger gains nothing.
`ReplicationTest` and `chaos` cover this. **The simulator does not:** it models the quorum check alone.

## What each step gained

[`reads.py`](quick-reads/reads.py) reads from an idle cluster, through each node in turn. CPU is in ms a read, without compilers.

| Step | Wake-ups | CPU, before and after |
| --- | --- | --- |
| Vouchers; no socket to the node's own leader; small answers on the thread that has them; no wake-up for a call's timer; loose rows indexed by bucket | 14.3 to 5.3 | 1.96, 1.30 |
| A connection to the leader on each HTTP loop; one small reply in place of pages; two patterns that were compiled for every request | 6.1 to 3.7 | 2.61, 1.51 |

The parts of a step were not timed apart, since the noise was larger than most of them.

| At 200 reads a second, after a warm-up | 0.4: CPU, wake-ups, p50 | Now |
| --- | --- | --- |
| A window | 2.03, 14.6, 2.05 | 0.66, 3.4, 0.73 |
| A sealed window | 1.60, 9.2, 1.73 | 0.56, 4.4, 0.88 |
| `usage` | 2.99, 24.1, 2.95 | 1.33, 6.7, 1.37 |
| Sealed `usage` | 3.88, 34.9, 4.17 | 2.14, 15.5, 2.39 |

Compilers add about 0.25 ms a read in the first minutes. A sealed `usage` had come to confirm each log's leader three times, and to write an entry to the ledger only to count the logs.
It now tries the count that it knew, since a log that has split says so. Adjustments are fetched only if the standing says that the tenant has some.

I expected the search for rows to matter. It is a twentieth. The profile is flat: over a quarter is the kernel, and the rest is code that runs once a read, cold in every cache and
not yet optimized. Left to try: a leader that asks one follower first, `usage` in one call, and vouchers for logs. Rows in files still go to another thread, because a loop must not wait for a disk.

## The way to final

Milliseconds after the closing tick was due, for the slowest node, as medians. The first run had six busy cores, and the second twelve quiet ones, so compare only the gap before "sent".

| | Tick heard | In the log | Computed | Sent | In the ledger |
| --- | --- | --- | --- | --- | --- |
| Commits wait 15 ms for each other; 200,000 events/s | 14 | 30 | 66 | 81 | 88 |
| They leave once the last has come; 1M events/s | 3 | 6 | 13 | 14 | 17 |

In the second run a reader had `final` after 19 ms, and 23 at worst. This change gave 14 ms, and the quicker beat probably most of the rest. On busy cores it was 40 to 120 ms. At 2M/s it was 28 ms, and 43 at worst.
Feed, ledger and sealing were about 4% of the nodes' CPU, and workers 8% of the whole, so I left them.

## The tail is the collector's

In that run reads had a median of 0.9 ms and a p99 of 12. A second's slowest read took 3 to 4 ms in the calm seconds, and 24 to 36 in those of a flush.
I blamed the flush's 5 MB of rows, but its entries apply in 3 ms. Its garbage starts a young collection, and those took either 3 ms or 30 to 390.
The long ones are probably [first touches of pages](pauses.md): on this VM a fresh megabyte took over 10 ms in huge pages, and 0.7 ms in small ones.

| 500,000 events/s on six cores | Ack p99 | Read p99 | Longest pause | Nodes' memory, MiB |
| --- | --- | --- | --- | --- |
| As it is | 297 | 95 | 113 | 5,791 |
| `-Xms1g -Xmn192m` | 87 | 27 | 95 | 3,288 |
| The same without huge pages, on busy cores | 93 | 22 | 38 | 2,821 |
| As it is, again | 11,067 | 460 | 456 | 7,895 |
| `-XX:MaxNewSize=192m` | 944 | 31 | 155 | 3,528 |
| **2M events/s on twelve cores,** as it is | 85 | 11 | 39 | 5,147 |
| The same with that cap | 4,985 | 146 | 224 | 9,114 |

I meant to make the cap the default, until the last row. With it a node of 256 MiB also dropped a command's connection in `OverloadTest`. So only the generator has it.
