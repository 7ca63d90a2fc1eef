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
