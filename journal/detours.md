# Detours

## The problem

One cut link, with every other one working, was worse than a dead machine. The leaders at both ends still had their majorities, so nothing was elected, and every caller knew only the direct way.
A mixed request needs every log, so a gateway that could not reach one leader completed nothing. A leader that could not reach the ledger's held up every tenant's windows. A Java client that could not reach one node completed no batch.

## Options

| Option | Verdict |
| --- | --- |
| Move leaders until all reach each other | Not enough. With a log for each node, both ends of the link would have to lead nothing, and it takes control several seconds. It [comes on top](sick-machines.md), for a node that many cannot reach. |
| A detour in each caller: the router through the grid's relays, `LeaderCaller` through a follower | Dropped on paper. That is two mechanisms, and leaves out heartbeats, Raft and the watches. Each would also have to tell a cut from a stall by itself. |
| A tunnel of bytes through a third node, under `Link` | Dropped on paper. It keeps TLS and order from end to end, but needs TLS inside TLS and its own flow control. A client's tunnel would end at the client port, which is the very port that a firewall closes. |
| **Forwarded calls, in a wrapper of `Rpc`** | **Built.** No caller changed. Failures keep their kinds, so "never left" and "in doubt" mean what they did. |

Raft takes the detour too. So the follower at the far end stays current and is not voted out, and the group keeps its third copy.

## Telling a cut from everything else

Ending a connection puts its calls in doubt, so a wrong guess has a price, and an overloaded cluster must not make many. No timeout can tell a cut from a pause. A comparison can:

1. After 200 ms in which no call to an address was answered, one ping follows on the same connection. For a long poll that is the end of it.
2. After 100 ms more, three other nodes are asked to ping the address. They are among those that the caller talks to anyway.
3. Once one of them gets an answer, the caller also pings over a connection that carries nothing else.
4. If four more answers come through that node, over at least 300 ms, and neither direct ping has one, the link is cut.

Each step counts answers, not time, so a pause at either end proves nothing. Step 3 is for a client on a slow uplink, whose ping waits for seconds behind its own events while another connection is quick.
The server's signs of life are not used: through a proxy that is cut one way, they go on arriving.

A link that answers costs no packet. A long poll costs up to three pings, and a dead node about two calls a second from each of its callers. A client or node never asks more than three others at once, whatever the cluster's size.

A link has healed once its probes have been answered at once for 3 s. At first any answer counted, and a link that was down for 700 ms in each 1,400 was taken again and again, since TCP's resends got each probe through.

## Measured

Six one-core nodes in network namespaces on one machine, which other work kept 90% busy. 60,000 events/s in requests of 200, a fifth of them from the Java client, through a guarded ramp. The link was cut by a packet filter for 25 s before, and 20 s after.
A request's time runs to its last verdict, resends included. One run each, and every total was exact. A calm p99 was 120 ms in both.

| Cut | Ack p99, ms: before; after | Worst request, ms | Latest window, s | Seconds in which over 5% of requests were slow |
| --- | --- | --- | --- | --- |
| A log's leader from the ledger's | 11,962; 124 | 20,538; 1,828 | 21.9; 0.23 | 26; 1 |
| A log's leader from control's | 11,907; 127 | 23,480; 1,799 | 0.23; 0.22 | 26; 1 |
| Clients from one node | 24,542; 369 | 25,724; 1,298 | 0.21; 0.22 | 26; 1 |

The detour began 0.7 to 0.8 s after the cut. The other second of the worst HTTP request is its `Retry-After`. A window that closes just as the link is cut waits the same 0.7 s. The median ack did not move, and the way back cost nothing.

`chaos` has the faults `pair_cut`, `one_way_pair_cut` and `client_cut`, and checks that work goes on through them. With detours switched off, that check failed for each of the three.

## Limits

- A call that takes the healed link can overtake one that is still on the detour. Raft refuses such an entry and gets it again, and no other caller relies on order across connections.
- If only a few of many nodes reach both ends, finding one takes a round of about 2 s for each three that are tried.
- A detour stays with its node between while that answers, even if it stutters.
- One connection that hangs while new ones work, as behind a bad member of a bundle of links, is still left to the limit of 5 s on silence.
