# 960 machines, half through HTTP

**Problem.** The aim is 20M events/s for 400,000 tenants on 1,000 machines, half through HTTP, with ack p99 under 500 ms and windows final within
1 s. Release 0.2 had held the rate with small events through the Java client, and HTTP had failed. **This run missed too.** The figures are in
[scaling](earlier-scaling.md#960-machines). [intervals.csv](thousand-machines/intervals.csv) has each 10 s, with the worst of the senders, and
[machines.csv](thousand-machines/machines.csv) each machine's speed, use and steal. The samples of the last load end before its last step.
The six machines that held control and the ledger's root had three cores. Windows were `15s,1m`, nodes ran with `-Xms1g -Xmx1g -XX:+AlwaysPreTouch -XX:TieredStopAtLevel=1`, and 24 other machines sent.

## The estimate

What a node does in a second at 960 logs, counted from the code, with every node a gateway and 12 Java clients:

| | A second |
| --- | --- |
| Calls to it as a leader | 150 from relays, 85 from clients |
| Calls from it as a gateway | 200 |
| As a relay, which half of the nodes are | 380 to it, 310 from it |
| Entries | up to 20, in each of three logs |
| Signs of life on the connections that watch for new leaders | about 140 sent, and as many received |
| Polls of control, and commits | 1 each |

That is about 800 calls on the average node. Twenty-four one-core machines that call each other directly make 920 each. With 20,000 events/s each, all through
HTTP, they were 56% busy, at a p99 of 290 to 430 ms ([rehearsals](thousand-machines/rehearsals/intervals.csv), which were stopped before their last check). So I expected 50% at the
full rate, and a p99 near the limit.

In the first minutes the quick compiler alone cost no more than both: 8 nodes were 37% busy against 42%, on other machines. The run lived for eight minutes, so it used that.

## What happened

The cluster was founded in under 25 s, and 20 s later 896 nodes led exactly one log. The one-core machines:

| Load | Busy, median | Busy, 90th percentile | Machines whose use and steal came to 90% |
| --- | --- | --- | --- |
| None | 12% | 16% | 0 |
| 0.5M/s, half through every node | **50%** | 66% | 16 |
| 14M/s, the same | 66% | 73% | 312 |
| 5M/s, half through 192 nodes | 54% | 68% | 17 |
| 5M/s, Java client alone | 42% | 52% | 0 |

**The first 500 events/s of a machine cost 38 points, and the next 14,000 cost 16.** A round calls every leader that has any event, so most of the
calls are there at the lowest rate. Half of a machine's time went outside the node's process, mostly, it seems, to the tunnels. A machine that reads 75% is full, since the host
then steals the rest. A request waits for the slowest of some 500 leaders, and always found a few such machines among them.

At 0.5M/s, the quarter of machines with the fewest connections, about 900 with the tunnels' own, were 43% busy. The quarter with the most, 1,700, were 60% busy.

Control and the ledger were not the limit. Their nodes used at most 0.6 of a core at 5M/s, and without HTTP, windows were final within 0.7 s up to 18.8M/s.

The destroyed machine led a log and was a relay. No sender went without acks for more than 1.6 s, and a minute later its replicas had been rebuilt.

Control moved leaders in rounds of 92 to 221 handovers. The one under the second load, beside 25 moves of replicas, came with its worst 10 s, and raised the nodes with two logs from 34 to 96. No gain
showed after it.

## Wrong guesses

- **A call costs the same among 960 machines as among 24.** It was two or three times as dear, by these counts. Each goes to another peer, through another tunnel, which may be why.
- **More relays spread the load.** I chose 15 for a block to spare each one bytes. Bytes were cheap and calls dear, so 4 would probably have been better.
- **Fewer gateways would free the machines.** A fifth as many saved 4 points at 5M/s, since relays call leaders as often as before. The median
  fell from 1.7 s and more to 0.8 s, on nodes that were warmer too. The first load's gateways also kept their watches, which nothing ends.

## What to try next

None of this was built or measured.

1. Relays on a few larger machines that lead nothing, one or two for each block. A leader would get 20 calls a second in place of 150.
2. Java clients through the same relays, since each now calls every leader.
3. Leaders' names with control's poll, and a watch only on a log that has stopped answering.
4. Rounds further apart when they carry only an event or two for each call.

A p99 of 500 ms may still be out of reach where 2% of the machines lose over a fifth of their time. The Java client alone had 1.0 s at 5M/s, with no machine full.

Each of the 24 senders had its own Zipf distribution over a 24th of the buckets, and so reached about 680 logs. The largest tenant had 0.4% of all events, where one
distribution would give it 7%, more than its four logs could take on one core each.
