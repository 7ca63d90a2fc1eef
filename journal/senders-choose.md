# Senders choose, and nodes say where the time went

## The problem

On [60 machines](where-the-time-goes.md), some VM was nearly always held back by its host, and `load` gave each node its turn whatever its state. Nothing said which of an ack's waits was the long one, or whose.
An ack that waits for one log alone will be only as quick as the node that the sender picks, so both had to come first.

## Timing a request

| Option | Why it lost, or won |
| --- | --- |
| A histogram for each phase, on the node where it happens | It needs nothing on the wire. But a request waits for the slowest of 60 logs, and the mean run's phases say little about that one. Percentiles of phases don't add up either. |
| Sampled traces, with timestamps | Clocks on those VMs were up to 23 ms apart, more than most phases take. It also needs a collector. |
| **Each verdict carries its own waits back, and the gateway keeps those of the last** | Only durations travel, about 6 bytes a run and 20 through a relay. The phases add up to the request's time, since `network` is what is left of each call. |

- Nodes send the waits from cluster version 3 on. They follow the rest of a reply, so one reader serves both forms.
- The core has no clock, so it only notes the two times that it is given anyway: when it judged a run, and when it appended the batch. Those are whole milliseconds, so a single request's phases are each off by up to one. Means are not.
- A relay answers its runs together. The last one in its reply is arbitrary, so the gateway takes the one whose own waits were longest.
- `Server-Timing` is a standard, so a browser's tools and proxies' logs show it. The writer of plain replies had refused any header, which would have sent every ack down the slow path. It now takes this one.
- A series for each pair of nodes would be a million at 1,000 machines. Each node keeps only the 24 that were last most recently, among which a sick node always is.
- It costs a gateway 0.8 µs and 200 bytes a request ([TimingCost.java](where-the-time-goes/TimingCost.java)). That is under 1% of a request of one event, and nothing for larger ones. The cost at leaders and relays, two small objects a run, was not measured.
- A stopped process cannot time its own stop. It shows as `network` to other nodes, and as `outside` to a sender.

## Choosing

- **By what?** The node's own queue delay is not enough: a node that is stopped reports none. The sender's whole time is too much: it is mostly the logs', and blames whichever node had a request under way.
  So the sender takes its own time, less what the reply puts on other nodes.
- **The peak, fading in 5 s,** and not the mean. A node that stops for 200 ms of each second adds 20 ms to the mean.
- **Two draws, and a wide tie.** Nodes count as equal within 20 ms and a factor of 2, and the one with fewer open requests then wins. With strict ranks, the best node would get twice its share, by noise.
- **Hedge at 100 ms, or at the 95th percentile if that is later.** On 60 machines the median is over 100 ms, so a fixed time would spend the 5% on ordinary requests.
- **`load` waits for both copies before it checks.** The simple way is to mark a hedged batch as in doubt. Then a false `duplicate` would pass, and `logged_at` could not be checked.
  So it merges the two replies event by event, and reports an event that both accepted. The ack's time is the first reply's.
- **A connection moves to the chosen node only while a quarter of them are idle.** Otherwise overload would add a TLS handshake to nearly every request.
- `bench` and `chaos` do not choose. On one machine no node is slower for long, and hedges would add to the cost that `bench` measures.

## What the choice gains alone

**With replies that wait for every log, it takes a third to a half off the p99 where some gateways are slow and the logs keep up. Elsewhere, it gains nothing that these runs can tell from noise.** The guess had been "little".

Senders switched each minute, on one warm cluster, two or three times each way. [The runs](where-the-time-goes.md#two-more-questions) were on VMs whose hosts took up to half of their time. Each figure is one minute's, in milliseconds.

| Machines, and events/s | | Ack median, without | with | Ack p99 of the typical span, without | with |
| --- | --- | --- | --- | --- | --- |
| 60; 2M | no fault | 257, 314, 341 | 374, 311, 301 | 774, 835, 1,289 | 1,123, 698, 673 |
| 60; 2M | one stutters | 246, 278, 490 | 269, 505, 1,274 | 604, 657, 1,987 | 755, 1,658, 2,890 |
| 12; 180,000 | one stutters | 96, 102, 92 | 114, 95, 87 | 406, 540, 498 | **318, 305, 288** |
| 12; 180,000, again | one stutters | 89, 87 | 100, 76 | 644, 533 | **357, 283** |
| 12; 720,000, busier hosts | one stutters | 192, 110 | 108, 85 | 590, 418 | **396, 302** |
| 12; 720,000 | one stutters | 76, 70, 80 | 82, 78, 73 | 292, 283, 293 | 284, 356, 347 |
| 12; 1.44M | one stutters | 160, 278, 252 | 285, 272, 200 | 517, 1,009, 870 | 1,035, 975, 635 |

- The gains came where several machines lost 20 to 43% of their time to hosts, so that senders had slow gateways to avoid. No span got under 250 ms.
- The second row got worse from minute to minute, whichever way, as more leaders fell behind. That choice added to it cannot be ruled out: the minute with choice always came second.
- Hedges used their whole 5%, probably mostly in vain: the second copy waits for the same slow log. They are for acks that wait for one log.
- Drawing, zones and hedging were not measured apart. These zones had no delay between them.
- A span ends a few seconds after its minute, so the minutes without choice have about 0.2% of hedges.

It stays on in `load`, since real senders behind a balancer behave so, and since it is half of the cure: the other half is an ack that waits only for the chosen node.

## Do the metrics name the cause?

On 12 machines at 360,000 events/s, four nodes each had a fault for 40 s, once. The figures are the dashboard's, computed from the nodes' metrics.

| Fault | Its share of the waiting of slow requests | Its own panel, beside the next worst node |
| --- | --- | --- |
| A disk of 40 operations a second | Not among the first three. Its leader stepped aside within 5 s. | Waiting for the disk: 70%; 2% |
| 3% of packets lost | 78%. Its host also took 41% of it. | Segments sent again: 0.3%; 0.0% |
| 100 ms of delay | 99%, in `network` and `commit` | None |
| Eight busy loops | Not among the first three. A node whose host took 42% had 76%. | Busy: 90%; 39% |

A panel of each node's own time in `network` was meant to show a slow link, and failed: every node waits for that one, and it was not among the worst three. That panel is gone.
No metric tells a slow link from a paused process. The first slows most acks, and the second only some.
