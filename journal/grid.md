# Who calls whom: a fixed grid

**Problem.** On [960 machines](thousand-machines.md), calls took over a third of a core at any rate. HTTP events went through [relays](relay.md), but each Java client called every leader, and so did a gateway's backfills.
Invalid events went to a log at random, and a watch on a leader never ended. The aim is that a node's connections and calls grow no faster than √N.

## The design

The logs lie in √N rows. A sender has a column, and gives all its events for a row to the leader of the log in that column. That relay calls the row's other leaders half a beat later.

| Choice | Why | What it replaced |
| --- | --- | --- |
| A relay passes each run on unread, and returns the leader's answer unchanged | A Java client needs to hear of a split itself, to keep its repeats in order. The relay also depends on no format. | It merged runs in a router of its own, which turned "no room" into "overloaded", and a split into doubt. |
| Every leader is a relay | A request waits for the busiest machine. | Every second one was. That makes a quarter fewer calls in all, and twice the bytes for a relay. |
| A gateway's column is its rank among the members | By a hash, the fullest of 7 columns among 48 would have about 1.6 times the mean. | A hash. A client still draws one. |
| A relay is a leader, and not just any node | An election replaces a frozen one. A time-out could not tell a frozen relay from one with slow leaders. | |
| A failed call moves its row to the next column at once, and back after 10 s | A kill needs no election. At most three columns are tried, so a sender that is cut off does not try everybody. | It waited for the election, or for 2 s, and never went back. |
| A sender that has used at most √N logs in 30 s calls their leaders | One that [routes by tenant](../docs/http.md#sending-events) would only lose a beat. A new log waits one round, or each sender's first round would call the first 32 leaders. | |
| A watch ends after 30 s without a question, unless there are at most 16 | A small cluster's first event after a pause needs no search. | |

The price of unread runs is that a leader judges one run for each sender, and not one for each relay. At 1,000 gateways that is 10,000 small runs a second. It was not measured.

A client that is given many URLs asks 8, and twice as many every 500 ms while none answers. A node keeps invalid events in 12 logs.

## Counted

`ThousandPeersTest` sends 10,000 events for all logs of 1,000 mock nodes, over real connections.

| | Calls with events | Nodes connected |
| --- | --- | --- |
| A Java client that is given every URL | 32 | 104 |
| A gateway, from its start; the same with backfills | 32 | 104 |

Three replicas are watched for each relay, and 8 nodes are asked where they are. `GridRouteTest` counts both steps for all 1,000 nodes: none calls, or is called by, more than 65.

## On one machine

[Twenty processes](grid/many-processes) on six cores, with the quick compiler alone, took 20,000 events/s through HTTP and as many through the client. One run each, all exact.

| | Cores | Connections between nodes | Ack median, ms | The client's p99 in the worst 5 s of a fault |
| --- | --- | --- | --- | --- |
| Direct, one frozen | 4.6 | 790 | 52 to 65 | 1.2 s |
| Grid, one frozen | 4.7 | 613 | 82 to 98 | 1.1 s |
| Grid, one killed | 4.6 | 637 | 72 to 125 | 0.7 s |

`chaos` on six nodes with the grid forced on (`-Dswitchyard.mostDirectNodes=0`) kept every promise through kills, freezes, three kinds of cut and skewed clocks.

[On 48 machines](real-network.md) it about broke even with direct calls, so it begins above 46 nodes.

## What still grows with N

- Every node polls control's leader, and reads from the ledger's.
- A node that serves reads of any tenant calls all of the ledger's shards, which are a twentieth of the logs.
- At the founding, every founder asks every other, since [the rule](founding-once.md) needs each one's word. A later start asks at most 6, and control.
- A node that starts at a new address tells every member, until control has noted it. While control has no leader, `status` asks every member.
- Backups, `late bill` and listings of refused events ask every log.
