# Routing events, and following a new leader

## The problem

A batch of mixed tenants touches every partition, so every sender talks to every leader. Two things can go wrong. A
frozen or cut-off leader closes no socket, so a sender that waits for an error waits for a timeout. And small requests
multiplied by many nodes make many small calls.

The Java client, a node's HTTP gateway and calls between nodes all have these problems, so they share one
`LeaderDirectory`, and the first two share one `Router`.

All runs were single and short, on loopback, on a 32-core machine that other work was using.

## Hearing of a new leader

The first plan was to poll a group's replicas while a call was overdue. That was dropped on paper, unbuilt: a long poll
to control is always overdue, so 1,000 nodes asking every 100 ms would put 10,000 calls a second on each control replica.

Instead a directory holds one long poll to each node, which answers when any of its replicas sees another leader. The
leader is whoever the highest term among the current answers names. No term is remembered, so a wrong answer stops
mattering when it is replaced. 100 ms after a change, the router takes back what the old leader has not answered.

`AckGap.java` sends 100,000 events/s to 3 nodes with 24 partitions, and signals one node. The election timeout was 700
to 1,100 ms, and the machine's load average reached 90. Every event was accepted or a duplicate in every run.

| | longest wait for an ack, ms | of which until the last new leader was known |
| --- | --- | --- |
| SIGKILL | 1,606; 1,598; 1,498 | not measured |
| SIGKILL | 1,412; 2,140 | 1,246; 1,844 |
| SIGSTOP | 2,402; 1,968; 2,151 | not measured |
| SIGSTOP | 1,639; 1,790 | 1,430; 1,584 |
| SIGSTOP, never taking back (`HANDOVER_GRACE_MS` = `Long.MAX_VALUE`) | 5,263; 5,105 | not measured |

Without taking back, the wait is the transport's 5 s limit on silence, which misses the target of 3 s. With it, the
last ack came 170 to 300 ms after the last new leader was known: most of the gap is the election.

The price is doubt. A freeze left 35,000 to 49,000 events in doubt and a kill 4,000 to 11,000, because a frozen node's
socket keeps taking bytes. The client resends them. A gateway answers `unknown`: if it resent them, an HTTP client would
be told `duplicate` for an event that it had sent only once.

## How long to gather

The router works in rounds, and sends one request to each node in a round. Both ways to space the rounds were built.
`ClientCost.java` sent 1M events/s in batches of 50 to nodes that accept everything at once. CPU is the sender's alone.

| gap between rounds | nodes, partitions | requests/s | CPU for an event | mean ack |
| --- | --- | --- | --- | --- |
| fixed at 1 ms (`fixed-gap.patch`) | 3, 24 | 2,485 | 1.50 µs | 1.2 ms |
| 1 ms a request and 0.1 ms a run of the last round | 3, 24 | 528 | 1.07 µs | 4.0 ms |
| fixed | 48, 200 | 32,387 | 2.41 µs | 2.1 ms |
| by the last round | 48, 200 | 697 | 1.43 µs | 45 ms |

The second was kept: the ack has 250 ms to spend, and every request also costs its receiver. The gap stops growing at
100 ms, so past about 100 nodes the requests grow again, to 10,000 a second at 1,000 nodes. At that size gateways use a [relay](relay.md).

Sharing a request would tie every partition in it to the slowest. So a node replies after 200 ms with what it has and a
ticket for the rest. Doing so when it had nothing yet turned out to [flood a slow node](acks-first.md).

One mistake, found by reading: the gateway backed off from an overloaded partition just as the client does. But it does
not resend those events, so the pause only made later requests wait seconds for their 429. It now backs off only from a
missing leader.

## What the client costs

With `ClientCost.java` flat out, 40,000 tenants drawn evenly, 3 nodes and 24 partitions:

| | events/s | CPU for an event |
| --- | --- | --- |
| batches of 4,096, one thread | 4.2M to 6.0M | 0.28 to 0.37 µs |
| batches of 4,096, four threads | 14.4M | 0.38 µs |
| one `UsageEvent` at a time, one thread | 0.43M to 0.67M | 3.9 to 10.8 µs |

The largest share of a batch's profile is the line that first reads each event's `Series`, presumably a cache miss;
hashing and copying are far behind. Single events pay for a future each and two hand-offs between threads. Pooling them
in a hidden batch should be cheaper, but was not built: each result would then wait for its batch's slowest partition.

## Who copies events into chunks

With few logs, [this changed again](one-loop.md), as did the gap between rounds.

At first each submitting thread did, under a lock for each partition. With 200 partitions a request of 1,000 events took 200
locks and 400 atomic updates, on cache lines that other cores had just written, and routing cost more than decoding JSON: 6.6%
of a node's samples against 4.3%. Now the submitter sorts its run by partition and queues it once, and the router's thread
copies whole shares. That is one more copy of each byte, and a full partition is refused a round later. With requests of 1 to
100 events, routing fell from 7.4% of the samples to 4.9%.

Small requests also wake a network thread each. `routing-and-failover/paced-reads.patch` makes each thread rest 4 ms between
turns. With 4,000 connections it saved 1.1% of the samples in `select` and spent 1.6% on resting, so it was dropped. What is left
there is mostly the kernel: one read and one write for each request.
