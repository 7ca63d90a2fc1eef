# Busy one-core nodes took minutes to recover

Found by a model that [checked the promises](../check-of-promises.md). Acks stopped for 301 to 333 s after all lost power, for 189 to 221 s after a machine was destroyed, and for 59 s behind a slow disk.

**How it showed** [on one machine](../headroom/one-machine.md), whose cores are faster: 47 s after all lost power, and the Java client was still 58 s behind when a machine was destroyed two minutes later.
The destroyed machine and the slow disk cost under 3 s by themselves. On the separate machines the destruction also came inside the stall before it.

**Cause.** Every group had its lasting leader within 19 s, so it was no storm of elections. But whoever loads first wins, and one node won three logs. Nearly every request waits for every log, so the whole
backlog went through that one core. Control [left it so](K13-windows-stop-behind-a-crowded-node.md).

**Fix, in part.** That of K13. In the next run a node won four logs, and gave two away, 29 and 44 s after the power loss. Acks stopped for 25 s, and the latest window was 75 s late.

**What is left is a lack of CPU.** That node used 97% of its core, and a dozen threads waited for it. Judging and indexing the backlog took a quarter to two fifths, the workers a quarter to a third, and the compilers a tenth.
Nothing was idle, repeated or blocked. Windows wait until the senders' backlog has drained, which takes the longer the less a cluster has to spare: at 700,000 events/s it had hardly begun after 75 s.
The minutes of the slower machines did not recur here, so the fix is not shown to end them.

**Not tried.** Fairer first elections, and a shorter wait than 30 s before a new leader may give a log away. That wait ended a worse fault, in which a log was passed from one cold node to the next.

**The workaround.** Three nodes at 500,000 events/s were all killed, as by a power loss, for 15 s. With two cores each, acks were prompt 15 s after their start, in one run. With one core each, the median ack was
still 20 and 29 s late about 30 s after it, in two runs on a busier machine. In the second, one node won all three logs and kept them for 19 s.

**Tests.** Those of K13. `CrowdedNodeTest.itSharesWithIdleNodesWithin20SecondsWhileItsSendersWait` is expected to fail: it shows the wait of 30 s on a fake clock. Its control is the same node with no sender waiting.
The lack of CPU itself has only the plan.
