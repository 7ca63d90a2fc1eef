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

- The waits follow all that release 0.6 reads of a reply, so its Java clients pass over them. Nodes send them from cluster version 3 on.
- The core has no clock, so it only notes the two times that it is given anyway: when it judged a run, and when it appended the batch. Those are whole milliseconds, so a single request's phases are each off by up to one. Means are not.
- A relay answers its runs together. The last one in its reply is arbitrary, so the gateway takes the one whose own waits were longest.
- `Server-Timing` is a standard, so a browser's tools and proxies' logs show it. The writer of plain replies had refused any header, which would have sent every ack down the slow path. It now takes this one.
- A series for each pair of nodes would be a million at 1,000 machines. Each node keeps only the 24 that were last most recently, among which a sick node always is.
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
