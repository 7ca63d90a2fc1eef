# A log of our own under Ratis

## The problem

Ratis's log writers took 6.6% of a profile at 600,000 events/s. Of that, 2.7 was the `write` call, nearly all of it finding and clearing pages for the page cache, and 1.5 the
sync. Its log also needed reflection to empty its cache, a shadowed checksum class, and a trick to keep it from writing zeros.

Figures are from one 8-core VM with ext4, whose host takes free pages back, which makes fresh ones dear. They are single runs unless a cell has several.

## What a write costs

[`write-cost.c`](log-cost/write-cost.c) appends and syncs 200 entries in each way. A cell is µs of CPU for one entry. Each way sleeps three times.

| File | 512 KiB | 64 KiB | 4 KiB |
| --- | --- | --- | --- |
| Cached and sparse, as before | 783 | 444 | 337 |
| Cached, written before | 480 | 468 | 304 |
| **Direct, growing** | 571 | 374 | 257 |
| Direct and sparse | 501 | 359 | 254 |
| The same with `O_DSYNC` | 384 | 365 | 221 |
| Direct, allocated | 389 | 259 | 273 |
| Direct, written before | 363 | 217 | 249 |

On a second VM the first column was 708, 560, 422, 441, 455, 463 and 363, so the direct ways differ by little more than the noise. A growing file is the simplest. Java 17
cannot allocate, zeros would double the bytes written, and with two hours of retention there is nothing to recycle for two hours.

## Options

| Option | Verdict |
| --- | --- |
| Ratis's data API, with the payloads in our files | Two syncs an entry, and a sync's fixed cost is the larger part. Reasoned only. |
| Shadow Ratis's file channel too | It would depend on the class path's order for more than speed. |
| A newer Ratis | 3.3.1 did not resolve. |
| **Implement `RaftLog`** | Built. The interface is public but has no factory, so it takes one field and one method by reflection. |

The files keep Ratis's format, so stored data opens as it is. Elections, terms, members and the count of a majority stay Ratis's.

## Each change's gain

`bench --rate 600000 --ramp none`, in ns an event:

| Change | Before | After |
| --- | --- | --- |
| Direct writes, and the next file begun after an entry's ack: all of a replica's threads, applying included | 909, 1,049 | 688, 706 |
| Of that, wake-ups a second | 1,336, 1,362 | 1,135, 1,155 |
| Direct reads: the leaders' CPU-seconds to read 1.8 GB for a wiped follower | 7.1 | 2.8 |

The writers now take about 200 ns, where the first profile had about 490. **The whole cost did not show the gain**: 4.67 and 5.71 before, 4.82 and 4.93 after. Storing identities and merging rows
rose by about 60 ns, for a reason that was not found. With syncs 50 ms slower the rate held, with acks of 135 ms and a p99 of 199.

The price is that a replay reads the disk, where it may have found the page cache: a start reads the log since its bookmark twice. No disk slower than these VMs' was tried.

Having the log also allowed these:

- **Two followers commit without the leader's disk.** Ratis waits for the leader's own sync, so one slow disk stopped its group until the handover. With a disk of 20 operations a second, on nine
  one-core machines, acks then stopped for 4 to 5 s, and now for 0.7.
- **A start checks each recent file once,** where it read the last two twice, and all again after damage.
- **A backlog waits on the disk** by one rule: a cache of fixed size drops its oldest entries.
- **An entry can carry a hint** that is replicated and never stored.

## The reflection, measured again

One run had the last three rows switched off together. Each has threads of its own, which give its cost.

| Mechanism | Without it | So |
| --- | --- | --- |
| Emptying Ratis's cache and its transactions | Not needed | removed |
| The shadowed checksum class | Not needed | removed |
| Stopping each replica's pause monitor | 23 ns an event or 0.014 cores, idle too, and 5 threads a node | kept |
| A signal for the applier, in place of its polling | About 90 ns, and 200 more wake-ups a second | kept |
| Ending an append on the writer's thread | 56 ns and 178 wake-ups a second on 5 more threads a node. The writers gave up about 40 of it. | kept, for the threads |

So reflection remains, in one file. No reflection at all would mean Ratis's own log, whose cache [ran a node out of heap](restart.md).

## Tried, and not kept

- **Sending to one follower at once and to the other every 200 ms** ([patch](log-cost/lazy-follower.patch)). At 200,000 events/s it took the writers from 492 ns to 379 and the network threads from
  1,121 to 1,053, while collections rose by 88. That is about 2% of the cost, before the timer that it would need to hide a follower's pause.
- **A beat of 40 ms, not 50.** At 800,000 events/s it cost 3.64 against 3.51, and the ack p50 was 62 ms against 58. The machine was too near its limit to show a gain. Routers also kept their own period of 25 ms, which does not divide 40, so the try proves little.

## What is left

A sync costs 250 µs however little it writes, and an entry takes three. At 100,000 events/s from small senders the writers took 0.11 cores. Only fewer entries lower that, and an ack
p99 of 100 ms allows no longer beat. An entry of 600 KB commits in 6 ms, with a p99 of 12, so the rest of an ack is the beat and the work before it.

**Idle, the goal of 0.1 core is missed.** Half a minute after a load three nodes took 0.18 cores, of which 0.04 was compiling and about 0.07 heartbeats, ticks and their entries. Putting all nodes' heartbeats on one beat took the
network threads from 0.049 to 0.036 and from 117 wake-ups a second to 103, though the other threads of that run were a sixth cheaper too. Each wake-up costs 300 to 600 µs, since nothing is in a cache.

## Wrong guesses

- That reads could stay in the page cache. Once writes had left it, each read paid for the fresh pages that the writes had saved.
- That a disk which lacks its last noted entry has always lost something. A snapshot may replace a tail that was never committed, and the gate then closed for nothing. A review found it.
- That a slow answer to entries means a slow link. With syncs of just over 150 ms no heartbeat fitted between entries, and leaders would have handed over for ever. Found by reading.
