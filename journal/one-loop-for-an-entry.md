# One loop for an entry

## The problem

Three logs write over 300 entries a second at any load. In release 0.6 each cost about 3.7 ms of CPU, so a cluster used 1.4 cores before it had done anything for an event. The target was 0.6.
A prototype with one log, one loop and one disk thread was far cheaper, so the suspect was the chain of threads that an entry crosses.

**The chain is not the cause, and the target is missed.** Putting all of a node's logs on its network thread, which no product could do, saves 6%. An entry's cost is its three syncs and eight messages, and only fewer entries change it much.
A light load costs 4% less than in 0.6. [One log](#one-log-or-three) would save a further third, and a slower beat a fifth, but each gives up something that matters more.

Figures are from a 32-core AMD EPYC VM that ran nothing else, on ext4 without a journal, with every total exact. [`threads.py`](one-loop-for-an-entry/threads.py) ran `bench --warm` on two to five clusters at once, three times.
Those share a disk, so their acks are slower than one cluster's. CPU is in ms a second for all three nodes, without compilers. [`trials.patch`](one-loop-for-an-entry/trials.patch) has the switches, and the trials that were not kept.

## Where the time goes

"Before" is 2213ebee. "After" is ebe75ed5, which also times each request's phases and packed every forwarded run at the gateway. Both of those add to the row of HTTP.
These ran side by side on five crowded cores of a Xeon VM. [`stages.py`](one-loop-for-an-entry/stages.py) sorted 30 s of the nodes' samples, at 200,000 events/s in requests of 200. The two builds had the same number of samples, within 1%.

| Percent of the nodes' CPU | Before | After |
| --- | --- | --- |
| HTTP, parsing and routing | 17.4 | 21.1 |
| Sleeping and waking | 13.4 | 11.7 |
| Writing and syncing the log | 12.5 | 12.3 |
| Judging and making entries | 12.4 | 13.0 |
| Raft's logic, ours and Ratis's | 10.4 | 9.6 |
| Reads | 9.7 | 9.0 |
| Sockets between nodes | 8.3 | 7.8 |
| Ledger and feed | 3.8 | 2.9 |
| Snapshots and identity files | 2.8 | 2.2 |
| Applying and answering | 2.3 | 2.4 |
| The rest | 7.1 | 7.9 |

The counts below are all that three nodes did, over their 340 entries a second, at 100,000 events/s. So they include three requests for each entry. Two runs agreed within one.

| For each entry | Before | After | The least that three logs need |
| --- | --- | --- | --- |
| Wake-ups | 36 | 31 | About 20: three in each of three syncs, one for each of eight messages, the beat and the requests |
| Of those, the log writers' | 15 | 13 | 9 |
| System calls | 84 | 79 | About 40: a write and a sync on each replica, and a write, a poll and a read for each message and request |
| Of those: futex; read; write; poll; file write and sync | 30; 12; 12; 11; 6 | 23; 12; 12; 11; 6 | |

## What is built, and what each change gains alone

| Change | Load | Without; with | Its cost |
| --- | --- | --- | --- |
| A leader's loop counts the commit, applies and answers | 500,000/s | The threads that lead, apply and talk to peers: 808; 790. One wake-up fewer for each entry. | Two more members of Ratis are reached by reflection. |
| Zeros are written ahead of small entries | One event a request | Log writers: 257 to 281; 213 to 228. Two wake-ups fewer for each entry. | The log is written twice: 410 bytes an event became 520, as a process counts them. |
| A snapshot's file is summed by words, and in one pass | 400,000/s | Those threads: 33, 38; 22, 20. That is 35 ns an event. | |
| A forwarded request's timer wakes no thread | One event a request | 10 ms, and 290 wake-ups a second, are gone. | |
| A read at the ledger's leader asks one follower first | 200 reads/s | Readers' and peers' loops: 419; 408. That is near the noise. | 2 ms for one read, when that follower stalls |
| A log that moves keeps its beat | See [below](#a-log-that-moves-keeps-its-beat) | | |

### The leader's loop

In 0.6 a follower's answer woke Ratis's leader thread, which counted the majority and woke Ratis's applier, which borrowed the log's loop. Now the answer wakes that loop, and `Committer` runs both steps there. The code that counts and applies is still Ratis's.

- The network thread only queues a task, so a loop that waits for the disk holds up no heartbeat. If the loop is stuck, the next tick leaves the count to Ratis.
- Changes of members and handovers go to Ratis's threads. Committing a change can close the replica, which waits for the applier.
- The loop applies only what it has just counted, and only from memory. By its next step it may have been deposed, and a machine must hear of that before it meets a successor's entry.
- The ledger and control keep Ratis's threads. The ledger parses a large entry outside its loop, while reads go on.

### Zeros ahead

[`sync-cost.c`](one-loop-for-an-entry/sync-cost.c) has nine threads write and sync every 10 ms. These are µs of CPU for one, on a crowded Xeon VM, in single runs.

| File | 3 KB | 25 KB | 200 KB |
| --- | --- | --- | --- |
| Appended to | 101 | 80 | 122 |
| The same with `O_DSYNC` | 88 | 79 | 99 |
| Given its length first | 81 | 81 | 91 |
| **Zeros ahead,** their cost included | 59 | 70 | 105 |
| An old file, used again | 42 | 52 | 76 |

So zeros are written while a log's syncs are under 12 KB. A start used to tell damage by the open file's length, and now goes by its last byte that is not zero. Release 0.6 would set such a file aside as damaged, so zeros wait for cluster version 3.

Using trimmed files again would gain about 4% of a light load's cost, with no second write. It was not built. Such a file ends in old entries with good checksums, every start after a kill would search them for damage, and trimmed events would stay on the disk.

### A log that moves keeps its beat

A node's leaders share a number of entries a second. So in 0.6 a node of two cores cut every 25 ms while it led one log, and every 50 ms once it took a second from a sick node. A mixed request waits for its slowest log, and on 12 machines [that cost it 37 ms](where-the-time-goes.md).

`EntryBudget` now counts only the node's share of the cluster's logs, until it leads three times that. A move then changes no beat, and the cluster writes as many entries as before it.

| Three one-core nodes at 200,000 events/s, two runs | 2213ebee | a7b1d707 |
| --- | --- | --- |
| Calm: CPU-s a million; ack p50; p99, ms | 4.92, 4.65; 46, 43; 73, 71 | 5.01, 4.61; 46, 46; 80, 73 |
| The ledger's leader is killed after 5 s of 15: cost; ack p50; p99 | 5.60, 5.46; 63, 62; 621, 479 | 5.51, 5.38; **49, 48**; 581, 515 |
| The longest gap in acks, ms | 369, 298 | 299, 366 |

So after a failover the usual ack is as quick as before it, at the same cost, and nothing else has changed on such nodes. A third run was stopped by a limit of 130 s, where these took 119, and gave no figures. The 12 machines were not run again.

Going by idle cores was the other option. It would slow acks just when a node is behind, and differently on each node.

## What stands in the way

Five clusters took 400,000 events/s side by side. The first of the three runs was on a starved host.

| Where a log's work runs | CPU | Wake-ups a second | Ack p99, ms |
| --- | --- | --- | --- |
| As built: network threads, a loop and a writer for each log | 2,185; 1,779; 1,859 | 11,300 | 97; 36; 40 |
| Judging, committing and applying on the one network thread | 1,919; 1,670; 1,754 | 9,700 | 90; 34; 37 |
| Writing and syncing there too | 1,721; 1,582; 1,619 | 7,500 | 180; 93; 91 |

So a wake-up costs about 70 µs, with the cold caches after it, and the whole chain is worth 6%, or 12% with the writers. Neither row can be had. Judging reads identity files, and applying writes the late list, so one slow disk would stop every group's heartbeats.

A safe form would give each log's loop its own sockets, for runs and for followers' answers, and each follower's writer its own too. By the count of wake-ups it would get about 4% and 1.5%. It would also put the work that network threads now do for a run on the one thread that caps the rate. It was not built.

## One log, or three

All three forms ran at once at 50,000 events/s in requests of 50, which gives every beat its entries. The run on a starved host is last.

| | CPU | Wake-ups a second | Ack p50; p99, ms |
| --- | --- | --- | --- |
| Release 0.6 | 1,405; 1,306; 1,626 | 13,750 | 9.9; 18.5 |
| **Three logs** | 1,360; 1,243; 1,659 | 11,900 | 9.8; 17.8 |
| `--logs 1` | 877; 834; 1,065 | 6,550 | 9.7; 16.9 |
| Three logs, with `-Dswitchyard.leastLingerMs=16` | 1,044; 1,014; 1,374 | 8,400 | 13.3; 23.6 |

At 2M events/s each form ran alone, on a7b1d707, 20 s after a step to two versions. The third run's host was busy.

| | CPU-s a million | Ack p50, ms | Ack p99 |
| --- | --- | --- | --- |
| **Three logs** | 2.17; 2.22; 2.27 | 15; 16; 16 | 26; 27; 81 |
| One log | 1.85; 1.81; 1.97 | 23; 24; 24 | 33; 34; 74 |

One log saves half a core to 0.7 at any rate, and is the only form that comes near the target. **The default stays three:**

- At 2M/s its usual ack is 8 ms slower. On a disk that three clusters had filled at 1M/s each, its p99 was 220 to 660 ms, against 63 to 283.
- One leader keeps all the filters of identities, so the nodes [remember about 40% fewer](quick-beat.md#one-log-or-one-for-each-node). Its machine also runs all the jobs.
- A cluster cannot go from one log to three, or back. With a day of identities it would have to split at about 60,000 events/s, so only lighter loads would keep the gain.

The slower beat is off too. It pays for its fifth with 3.5 ms on every ack, so at equal ack times it gains nothing. Routers that chose it by their own load could also disagree, and their leaders would then write more entries, not fewer.

## Reads

**A read is no cheaper to speak of.** With 1,000 a second, one tenant's window added 0.26 ms of CPU and 3.1 wake-ups before, and 0.24 and 2.5 after, in one run on the Xeon. At 200 a second it costs about 0.5 ms, since less of its code is in a cache.

In `small-senders`, reads take about 1,000 ns an event, against a limit of 460. Half is 200 such reads a second, and half is the verifier's reads of whole windows, which are sorted and spelled at a few hundred ns a row.
Over a third of a tenant's read is the kernel's, and the rest is spread over parsing the URL, the token, the call, the ledger's look-up and the JSON, none with a tenth.

| Option | Why not |
| --- | --- |
| A follower answers by itself, under a lease | It would save two of three wake-ups. But a version could then go backward when a clock does. |
| Reads are confirmed together, on the beat | A node has under one read a beat, and each would wait 5 ms, which is its whole target. |
| The senders' loop serves them, as it is awake anyway | About a quarter, by the profile. But a flood of events would then keep readers waiting. |
| Each window's header is spelled once, and kept | 7% of a read, by the profile. |

None of these was built.

## Tried, and not kept

| Option | Result |
| --- | --- |
| Followers write identity files past the page cache | Those threads: 30 and 37 without, 30 and 39 with. Only on the starved host did it gain: 99 to 56. A snapshot reads each file back, which then pays for the pages, and for the disk too. |
| [The senders' loop rests between beats](one-loop-for-an-entry/rest-before-the-beat.patch), and wakes only for a verdict | One event a request: 830 fewer wake-ups a second, and 22 to 47 ms of 1,890, at equal acks. Nothing for small senders. Too little for a second selector in that loop. |
| A hole ahead of large entries, so that the file seldom grows | Small senders' log writers: 320 and 330 without, 347 and 345 with. The table above had promised a gain. |
| A token is hashed once for a request, not two or three times | Within the noise. A profile gives it 1%. |
| libdeflate for small gzip bodies, which take 7% of small senders' cost | Not run. Its binding for Java is at 0.1.0, has five platforms, and loads from a folder that may be `noexec`. |
| The third copy later, in larger writes | Not run again: [it gained 6%](entry-cost.md#tried-and-not-kept). A commit would wait for one chosen follower, and not for the quicker of two. |

## Wrong guesses

- That Ratis's two threads were a large part of an entry. Their 100 ms a second were mostly the applying and answering that they did, which only moved.
- That a wake-up was nearly free, because a crowded machine showed no gain from removing one. Its cores never slept.
- That a gain in a bare loop of syncs would carry over. That of zeros did, and that of a hole did not.

## Power cuts

Zeros ahead change what a log's end looks like after a crash, and killing a process keeps the page cache. So three VMs at a7b1d707 took 1,500 single events a second, and lost their unsynced writes: one alone, and then all three, twice.
All 148,532 accepted events were exact, with 882 once in doubt. The longest gap in acks was 6.5 s. It is one run.
