# Rebuilding a disk was slow, and stopped acks

Found by a model that [checked the promises](../check-of-promises.md). A rebuild took 102 to 280 s, and acks stopped for up to 34 s.

**Not reproduced, and nothing was changed for it.** [On one machine](../headroom/one-machine.md), five rebuilds of an empty or old disk took 30 to 79 s, and acks never stopped for over 2.5 s. Release 0.2 took 27 and 29 s.

**Trace** of the slowest: the node got four logs, about 4 GB, and used 74 to 95% of its core throughout. Applying entries took up to 30%, sockets 15%, compilers up to 18%, and then indexing identities 24%. No copy was begun
again, and no election was held. So its length is a lack of CPU.

On the separate machines, the gap of 34 s came in a cluster whose windows were already minutes late and whose client was 47 s behind, as in [K13](K13-windows-stop-behind-a-crowded-node.md). The run beside it, with no backlog, had 3.9 s.

The same record has new leaders of logs with 15 minutes of identities that were slow for 8 to 17 s, at 2M events/s. That size was not run again. At 400,000/s the worst gap after a failover was 8.6 s, and was not traced.

**A second try did not reproduce it either.** [`rebuild.py`](../headroom/rebuild.py) ran three one-core nodes with TLS at 133,000 events/s, which is the record's rate for each node and each log. After 940 s, as in the record,
each in turn was killed and lost its disk. It differs in having three nodes for nine, faster cores, no tunnels, no `chaos` and no earlier faults. `load` found the totals exact.

| Its data, GB | Current after, s | Longest gap in acks from the kill on, s |
| --- | --- | --- |
| 2.7 | 27 | 0.4 |
| 2.9 | 34 | 0.6 |
| 3.0 | 31 | 0.7 |

**Test.** None, since eight rebuilds have shown no stall that a test could expect. The README gives a rebuild's time among its limits.
