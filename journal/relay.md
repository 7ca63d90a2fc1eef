# Fan-out: a subset of gateways, or a relay step

[The grid](grid.md) has since replaced these relays.

## The problem

A request of mixed tenants touches partitions everywhere. A router's rounds are at most 100 ms apart, so a gateway in a
cluster of 1,000 makes up to 10,000 calls a second, however few events it has.

## A subset of gateways, which was the wrong guess

`routing-and-failover/FanOut.java` runs one router against mock nodes on loopback. Cores are the gateway's, without JSON.

| nodes | 20,000 events/s | 400,000 events/s | 1,000,000 events/s | calls/s |
| --- | --- | --- | --- | --- |
| 48 | 0.03 | 0.17 | 0.22 | 800 |
| 200 | 0.06 | 0.18 | 0.25 | 1,800 to 2,000 |
| 1,000 | 0.18 | 0.37 | 0.40 | 8,200 to 9,500 |

At 1,000 nodes a call cost its receiver 13 to 17 µs. So 50 gateways of 400,000 events/s each looked enough for 20M, with
nothing to build.

Real machines said otherwise. On 940 one-core VMs, 128 gateways were offered 10,000 events/s each in requests of 100. They
carried 0.83M of 1.28M events/s, and a request took 1.8 s. Each reached about 620 leaders, and a small packet costs 100 to
200 µs in those machines' tunnels, about ten times the mock's price. The cost follows the number of leaders, so fewer
gateways would each have been as overloaded. At 200 machines, 8 such gateways held, with a p99 of 200 to 300 ms.

A longer gap between rounds was dropped on paper: 2,000 calls a second would need rounds half a second apart.

## The first relay

Past 256 nodes a gateway sent each block of 64 partitions to one node, which passes the runs to its own router.

| 1,000 nodes, 2,000 partitions, calls in a round | direct | relayed |
| --- | --- | --- |
| From a gateway | up to 1,000 | 32 |
| From each of 256 relays | | up to 64 |
| To a leader | one for each gateway | up to 16 |

These are counts, not measurements. The relay is the leader of one of eight partitions in the block, chosen by the gateway's
address. That needed no new way to detect failure: the directory reports the election, and the router takes its runs back as
it does from any old leader.

A verdict carries one log time for a whole run, so a router no longer cuts a share that fits in one chunk. A relay says "not
taken" only of a run that no leader has looked at, so an HTTP client is still never told `duplicate` for an event it sent once.

The price is a second round of up to 100 ms and a second trip for each byte. And while the chosen partition cannot elect a
leader, an eighth of the gateways lose its whole block. That is why small clusters go direct.

Forced on with `-Dswitchyard.mostDirectNodes=0`, four nodes with 70 partitions took 200,000 events/s in requests of 100, with a
median ack of 98 ms. Killing one cost a gap of 1.3 s, and every total was exact. `chaos` with kills, freezes and cuts kept every promise
that way too.

## On 200 machines

64 one-core gateways took 10,000 events/s each in requests of 100, from four senders. One run each, the second 45 s of HTTP on that cluster.
The ranges are over the senders.

| | Ack median, ms | Ack p99, ms | Latest window, ms |
| --- | --- | --- | --- |
| Direct | 193 to 216 | 575 to 792 | 489 |
| Relayed | 143 to 146 | 273 to 742 | 163 |

I had expected the second round to make it slower at this size, and it was quicker. So the threshold of 256 is probably too high for machines
whose packets are this dear. It stays, because one run is thin evidence against a worse failure mode. No run of that release had relays on more machines.

## Once a beat, in square blocks

With one log a node, and routers that send on a beat of the wall clock, the counts above no longer held. A relay fell idle between beats, and a router
that was idle starts with rounds 2, 4, 8 and 16 ms apart. So the gateways' requests of one beat left the relay in several rounds, each to every leader.
A relay now holds what comes until half a period after the gateways' beat. [RelayCalls.java](relay/RelayCalls.java) runs one between 38 mock
gateways and 31 mock leaders, for 10 s a row.

| Gateways' requests arrive | Relay | Calls/s | A run's stay, median and p99, ms |
| --- | --- | --- | --- |
| Within 5 ms | passes on at once | 858 | 47, 62 |
| | gathers | 310 | 64, 73 |
| Within 30 ms | passes on at once | 1,517 | 47, 63 |
| | gathers | 310 | 56, 71 |

Three more changes were reasoned, and not measured apart.

- There are as many blocks as logs in each, and every second log's leader is a relay. At 960 logs a gateway and a relay each make 31 calls a round, and a leader gets 15.
- A gateway passes over a log that has had no leader for 2 s, so that it no longer takes its block along. It waits 15 s for one that it has never seen,
  since each new choice opens connections, just when those are slow.
- That removed the worse failure mode, so relays begin above 128 nodes.

Forced on, 18 nodes on one machine grew to 36 at 60,000 events/s, half through HTTP, and then one was killed. The logs split, ack p99 was 3.3 s in those
10 s and about 200 ms once they had settled, and every total was exact.

## On 960 machines

128 gateways had carried 0.83M events/s directly. With relays, 192 carried 5M at a p99 of 2.3 s, beside as many from Java clients. The releases and requests
differ, so that is no clean comparison, but it is why relays stay. They [did not bring acks under 500 ms](thousand-machines.md).
