# Charts in the console

**The problem.** An operator saw no trend, and no tenant's total for today or the month. A node keeps no history of its metrics, and its page may call no other node. Only the chosen options were built.

| Chart | Options | Chosen, and why |
| --- | --- | --- |
| Rate, and each version's totals | Counters in every heartbeat; totals in each comparison; adding a window's rows up on request | The last. The ledger already has the history, for the whole cluster, and no format changes. A large comparison is skipped when digests agree, so it has no totals. |
| Ack time | The heartbeat; this node's `/metrics` | `/metrics`, which lacked that histogram anyway. The chart begins when the page opens, and says that it is of one node and of HTTP. |
| The library | uPlot; ECharts; Chart.js | Chart.js, as a WebJar. It stacks bars by itself, is one file of 208 kB, and needs no change to the page's security policy. |

**What it costs.** Each open page reads every small window whole, when it turns final and when it seals. Following amendments would be a read a second on a busy cluster, so a repair shows only at sealing.
The rate counts additions, which are events only for a job that adds once for each.

**Found on the way.** With 10 s as the largest window, a month is more than one call reads, but only from the sixth day on. The test's cluster now has minutes.
