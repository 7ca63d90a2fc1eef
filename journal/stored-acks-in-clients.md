# Stored acks in the Java client, the Kafka source and tokens

The protocol is in [inbox.md](inbox.md), and the choice of a node in [senders-choose.md](senders-choose.md). The client's part is `routing.InboxRouter`, `InboxQueue` and `InboxChoice`, and the node's is `server.inbox.ClientStores`.

## Who takes an unstored event to its log?

An inbox leaves some events: late ones, invalid ones, and all of them when it is full.

| Option | For | Against |
| --- | --- | --- |
| The node, as it does for HTTP | The bytes leave the client once. | A gateway gives up after 5 s, so the client needs a second loop of retries. One unstored event for a dead log would hold up the reply for all, and make a healthy node look slow. |
| **The client, through the router that it has** | Retries, splits, deadlines and the list of invalid events are the old ones. A reply never waits for a log. | While inboxes are full, some batches cross the network up to four times. A node that says so rests for 250 ms, which bounds that. |

So the reply is an ordinary `Answers`, in which `UNKNOWN` means "not stored". The queue reuses the router's chunks: what is left of one is sorted by log, just as after a split.

An event that goes home while an earlier attempt is unanswered is marked as in doubt, since its log may call it a duplicate of that attempt.

## A node checks everything before it stores

A log may refuse a bad event, but an inbox has promised it, and holds the log's time until it is taken. One event that a log calls invalid would stop that log for good. So the node applies the logs' rules and the rules for data first,
and copies only what passes into a run of its own. The copy matters too. A run may end with definitions of packed data, and those of a client must not reach a leader, which trusts them unread.

## How many nodes does one client use?

`load` draws from all nodes. A client of one request a second that did so on 60 nodes would mostly meet a node whose inbox had closed for idleness. It would get judged acks, and have inboxes founded and deleted without end.
So a client uses four nodes of its zone and two others, chosen at random, and widens that to keep each under 1 MiB a second. A node that has been useless for 15 s is replaced.

A node without an inbox, or without room, is not reported to `NodeChoice` as failed. That would count as a delay of 1 s, which takes 20 s to fade, and every node begins without an inbox. For the same reason, a node says
"no room" only if some event was in time. Otherwise a trickle of late events would keep every node resting.

## Hedges, and a frozen node

Hedges are earned, one for 20 batches. A slow sender has none when a node freezes, and would wait 5 s for the connection to fall silent, where judged acks wait for an election. So a batch is also sent on if its node has answered nothing for 1 s,
or for four times the usual 95th percentile if that is more. A plain timeout would be simpler, but under overload or on a slow link it would resend everything.

A reply also says how busy its node's cores are, so the client spares a full node as `load` does over HTTP.

## What each way of sending takes

[`time-interfaces`](stored-acks-in-clients/time-interfaces) runs each against three fresh nodes. Nodes, sender and broker shared five cores of a crowded machine, and each figure is from one run, so only large gaps mean anything.
The second pair is the later build, in which inboxes store blocks and gather requests into fewer entries. It has all the changes below.

| | First pair: judged | stored | Second pair: judged | stored |
| --- | --- | --- | --- | --- |
| HTTP, 500 single events a second: ack median, ms | 8.7 | 1.4 | 10.3 | 7.6 |
| HTTP, 200,000/s in thousands: median; p99 | 16.5; 88 | 2.2; 18 | 12.6; 42 | 6.9; 26 |
| HTTP, flat out: million events/s | 0.76 | 1.29 | 1.41 | 0.74 |
| Java, 500 single events a second: median | 7.6 | 3.3 | 7.6 | 6.0 |
| Java, 200,000/s in thousands: median; p99 | 11.4; 27 | 1.9; 9 | 10.2; 25 | 5.0; 24 |
| Java, flat out: million events/s | 2.40 | 2.16 | 2.32 | 1.71 |
| `send`, 100 events: s | 1.6 | 1.5 | 1.7 | 2.1 |
| `send`, 2 million: s; the nodes' CPU-s | 4.0; 3.8 | 3.5; 4.7 | 4.1; 4.1 | 4.8; 6.2 |
| Kafka, a backlog of 2 million: thousand records/s | 367 | 563 | 387 | 385 |
| Kafka, one record until its offset is committed: median, ms | 270 | 267 | **65** | **61** |

- **The worst gap was Kafka's, with either ack.** Once nothing was in flight, the source began its idle poll of 250 ms, though it had an offset to commit. It now polls briefly until it has committed. What is left is its 100 ms between commits.
- HTTP's flat-out rates came out both ways round, which shows how noisy the machine was.
- On three healthy nodes, stored acks gain a few milliseconds and no throughput. The Java client was slower flat out in both pairs. A small `send` is the start of a JVM.
- A node first checked a client's events twice, and copied them once more than it had to. Ending that made no difference that one pair of runs could show: 1.60 million events/s before, and 1.55 after.
- At 200,000 bare events/s through the Java client, one run each, a million cost 4.5 CPU-s judged and 5.0 stored, and 174 and 280 MB of disk writes. The network was not measured.

`chaos --acks stored --seed 5 --rate 600 --for 10s`, with every fault and half of its events through the Java client, kept every promise over 289,319 stored acks. That was before inboxes stored blocks.
A client that asked for stored acks was exact against release 0.6 and a half-upgraded cluster, and began to get them after `upgrade finalize` without a restart.

## The Kafka source

Its rule is unchanged: an offset is committed once each record before it counts or has a dead letter, and `stored` counts. Each way in which that could lose an event:

| Case | Why nothing is lost in silence |
| --- | --- |
| The source and every node are killed after a commit | Two disks have the event, and no log's time passes its `logged_by` without it. `KafkaSourceTest` does this. |
| The cluster is lost, and restored from an archive | `archived_through` is 3 s before the slowest log's time, so it is before the ack of anything that was only in an inbox. A bookmark is trusted only if it was written a minute before that. |
| It is restored from a backup | A bookmark must be `max-future` older than the first unsealed window. An inbox stores nothing further ahead than a log takes. |
| `backup --close` | The logs close after the last inbox has signed off. |
| A record that must become a dead letter | An inbox stores only what its log is sure to take. |
| A record is read again, and is too late by then | Its log has had the stored copy by then, and calls it a duplicate. |
| Kafka deletes unread records | Gaps are found by offsets, and do not depend on the kind of ack. |

Only the first and the fifth are tested with stored acks and Kafka together. The others are reasoned.

`--backfill` makes all acks judged, as `?backfill=true` does over HTTP. To refuse the pair would trip an operator who adds `--backfill` to a unit file during an incident.
Judged stays the default, because a partition's order decides which of two different records wins, and only judged acks keep that.

## A token's default

It holds for HTTP alone. A Java program can ask for itself, and one written for release 0.6 must not meet a verdict that it does not know because an operator changed its token.
RFC 7240 has no opposite of `respond-async`, and a sender that cannot set a header cannot unset one either. So the override is in the query: `?acks=judged`, or `?acks=stored`.

Control refuses the option before version 3, and before it logs the command, since release 0.6 cannot read the field. A judged token has no such field.
