# One loop for a request

## The problem

An HTTP event took about 13 hand-offs and 9 copies to its ack. With small senders (4,000 connections, 5,700 requests a second, 30%
gzipped), three nodes woke their network, decoder and router threads 9,400 times a second, and those used 1.2 cores. Sleeping and waking
was over a fifth of their samples. Each of eight loops served one request and slept again, so every request also met cold caches.

All figures are from 8-core AMD EPYC VMs that ran three nodes and the generator, with three logs. Their speed drifts by 10 to 20%
between runs, which hid most single changes. So `one-loop/alternate.py` changes the settings every 3 s *within* one run.

## What is built

One loop reads a request, inflates it, decodes it, copies each event into its log's chunk, forwards the chunks over its own sockets,
and writes the answer. Outside Ratis, that leaves two hand-offs for a local leader and four for a remote one. Senders move to more loops
only while one stays over 70% busy. The first loop then only forwards, so that a flood of requests cannot delay what was already taken.

## Each change by itself

Cores of three nodes together, with wake-ups a second in brackets. Each cell is the mean of six spells of 2.2 s. The senders' loops also
decode JSON, which is a sixth of their work on the left and two fifths on the right.

| loops | pace, ms | rounds | small senders, 200,000/s: senders' loops | logs' loops | Meterline, 600,000/s: senders' loops | logs' loops |
| --- | --- | --- | --- | --- | --- | --- |
| 8, and one to forward | none | every 10 ms | 0.77 (4,888) | 0.34 (744) | 0.63 (1,397) | 0.62 (667) |
| 1 | none | every 10 ms | 0.65 (2,747) | 0.34 (722) | 0.53 (937) | 0.60 (674) |
| 1 | 4 | every 10 ms | 0.58 (852) | 0.33 (667) | 0.52 (795) | 0.62 (594) |
| 1 | none | on a beat of 25 ms | 0.61 (2,928) | 0.27 (306) | 0.49 (818) | 0.53 (287) |
| **1** | **4** | **25 ms** | 0.55 (747) | 0.27 (328) | 0.49 (680) | 0.53 (295) |
| 1 | 8 | 25 ms | 0.54 (539) | 0.29 (367) | 0.44 (528) | 0.54 (308) |
| 1 | 13 | 25 ms | 0.50 (394) | 0.28 (362) | 0.49 (549) | 0.57 (345) |
| 1 | 8 | 50 ms | 0.49 (481) | 0.26 (221) | 0.47 (505) | 0.52 (217) |

- **Fewer loops** gave the most: 16% on both loads. "One loop a core" is right only as a limit.
- **A pace** makes a loop with 16 or more unanswered requests rest between turns. It gives 10% with small requests and nothing with large
  ones. It [lost earlier](routing-and-failover.md#who-copies-events-into-chunks), when eight loops each rested. A longer pace
  gains a little more, but every answer waits for it.
- **The beat** sends rounds 10 ms before the leaders cut their entries, by the wall clock. Most of its gain is at the leaders, which wake
  half as often. A router that was empty begins with quick rounds, so a sender that waits for each answer does not wait for the beat.

These were measured only in separate runs, and so less surely:

| change | effect |
| --- | --- |
| Small gzip bodies are inflated on the loop, by one reused inflater | The decoder pool's 1,770 wake-ups a second are gone. Around zlib, 170 samples became 27. |
| One loop for peers on eight cores, not four | 1,340 wake-ups a second became 830. Their CPU fell from 0.70 to 0.51 of Ratis's threads'. |
| Netty's pooled allocator, and no leak detector | 0.99 cores became 0.92 on Meterline's load, while Ratis's threads stayed the same. |
| Bodies, chunks and verdicts in reused arrays; one copy instead of two in the router | Not measured alone. |
| A plain reply in one buffer, past Netty's encoder | The encoder had 182 of 5,758 samples. |
| Pools start threads only when all are busy | A node's most threads fell from 165 to 125, with the fewer loops. |
| Ratis tells of a new leader, in place of a look every 40 ms | That look cost three idle nodes 0.018 cores. It now runs every 250 ms. |

In all, with small senders on one machine, those threads fell from 1.59 cores to 0.99, and from 7,840 wake-ups a second to 1,500. Both
figures include Raft's messages. Ratis's own threads took a fifth less in the second run, so some of that is drift. The median ack rose by about 8 ms.

## What is left

The targets were 200 ns an event on Meterline's load and 38 µs a small request. **Both are missed**, at about 400 ns and 80 µs without JSON
decoding, and without the receiving end of a forward.

| Meterline, ns an event | | small senders, µs a request | |
| --- | --- | --- | --- |
| Writing sockets | 80 | Writing sockets | 19 |
| Reading sockets | 65 | zlib | 11 |
| Finding each event's log | 45 | Sleeping and waking | 9 |
| Copying into chunks | 30 | Reading sockets | 6 |
| Copying the body to the heap | 25 | Routing | 9 |
| Verdicts | 20 | HTTP's head, and the token | 5 |

On these machines the kernel and zlib alone take about the whole of the second target. On loopback, a write also pays for the receiver's
TCP. The decoder could name each event's log, which should save half of those 45 ns; that was not built.

With one huge tenant at 200,000/s, the ack p99 was about 70 ms once warm, and 142 ms in a fivefold burst. In a burst that met cold nodes it
was 1.4 s. In that run the tenant's leader turned 27 runs away, and each 429 costs its sender a second. A gateway could try such runs again itself;
that was not built.

## Tried and dropped

- **No inlining of Netty's plumbing.** Its share of the optimizing compiler's time fell from 33% to 11%. But once warm, the threads that run
  it cost 4 to 19% more relative to Ratis's, in two runs against one, and the compiler was no quieter.
- **Native epoll, and one read buffer for each loop.** Each node of one cluster ran a variant, and these are ms of CPU a second after the first minute. The largest gain is 7 to 10% of two threads, in one run, where the judging thread
  was 3% cheaper too. That is not worth a native library. About half of both threads' own work is now the kernel's: copying, clearing pages for sockets, and waking.

  | | Meterline, 600,000/s: senders | peers | Small senders, 150,000/s: senders | peers |
  | --- | --- | --- | --- | --- |
  | NIO | 144 | 66 | 162 | 72 |
  | One read buffer, on the ledger's leader | 147 | 74 | 156 | 82 |
  | That, and native epoll | 143 | 63 | 151 | 65 |

- **[More rounds in a beat](one-loop/more-rounds.patch) under a heavy load.** At 2M events/s, I reckon that a leader needs longer than the 10 ms before its cut to judge what a round
  brings. Of six runs, five were overloaded or still behind from their cold start, so this is neither shown nor refuted, and is not used.

## Wrong guesses and bugs

- I expected garbage and copies to be most of the cost of large requests. Wake-ups and the kernel mattered more.
- A loop's work was first counted when a turn ended. Under overload a turn lasts seconds, so the busiest loop looked idle.
- One look at a busy loop was enough to add another, so loops came and went at a fifth of one's capacity. Now it takes two.
- One sweep for idle connections replaced a timer for each. It used `ChannelGroup.close(matcher)`, which also closes every channel that
  is added later. No test connected after a sweep; one does now.

## A stalled log and the Java client

A batch holds its memory until its last log answers, so one stalled log soon blocked every `send`. A share of memory for each log would not
help, since the batches' own results would still fill it. Instead, when a sender waits for memory and a log has given no verdict for 5 s while another
answers, that log's events end as `UNKNOWN`. A failover is shorter, and with the whole cluster down the sender still waits.

`one-loop/StalledLogs.java` sent to 10 logs on five nodes, of which two were then frozen. After a pause of under 6 s, 63,000 events a second
were accepted and 25,000 were unknown. With `waitForStalledLogs(true)` it was none of either, as before. The price is that a caller must resend those
events, sooner than `giveUpAfter`. The connectors and the load generator can wait, and so they do.

## A leader that never catches up

Cold clusters at 2M events a second fell far behind, and some acknowledged nothing for 10 s. That was probably a stall in the identity store, but reading the router for it showed a second way there.
A gateway gives up on a run after 5 s, and it then freed that run's
share of its window, though the leader still had it queued. A leader takes up to 256 MiB. Once its queue was over 5 s long, every verdict was for an attempt that had been given up, and the resends kept the queue long.

`SendWindow` now counts a run until its answer comes, and halves when verdicts take over half of the patience. In `SlowLeaderTest`, none of a slow leader's verdicts reached a sender before, and now over nine tenths
do. With a window that always grew back by doubling, it was half. That test is a simulation: no real cluster was seen in this state.
