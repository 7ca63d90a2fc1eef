# No window turned final for minutes

Found by a model that [checked the promises](../check-of-promises.md) on separate machines, where it lasted 300 and 480 s and was not traced.

**How it showed.** In [the plan of faults on one machine](../headroom/one-machine.md), no window turned final from the power loss of all nodes until the run was ended, about 180 s later. No owner was stuck.

**Cause.** The elections left one node with three of the nine logs, and three nodes with none. On its one core, a dozen threads waited to run. Its workers were busy 99% of the time and got a tenth of the core each, so an
owner was 162 s behind. A follower of two of those logs used a fifth of its core. Control moved nothing, for two reasons.

- It gave a log to no node that read 85% or more. After a restart every node does, since compilers take what is left. Here other programs did too.
- It knew that a node was behind only from late acks. Once those were prompt, a node at 100% among others at 90% looked well, however far behind its workers were.

Release 0.2 had evened out a busy cluster in the end. The test of that had been reversed when the balancer was rewritten.

**Fix.** A saturated node gives a log to one that leads two fewer, whatever that one reads, if its senders wait or an owner's worker has had no rest for 30 s. With three fewer it needs neither sign, if the taker is no busier.
A taker is passed over if it is slow, or if it started under two minutes ago and long after the giver. No message or format changes: heartbeats already said how busy each worker is.

In the next run a node won four logs and gave two away. Windows were up to 75 s late, and then prompt again.

**What it costs.** A slow machine that is saturated with no log may be given one, by a node that is itself behind.

**A second cause.** In a run with ledger shards, owners were 184 s behind three minutes after all lost power. Control made its first two handovers only after 100 s. Then a machine was destroyed, and one node, saturated and
marked slow, was left with three logs for the remaining minute, while the others used under half of their cores. Those readings repeat it on a fake clock. A node that was lately slow rests
for 1 to 32 minutes, and after a power loss most were. It took a log only if the giver's senders waited and it would stay under 60%, which a node at 48% would not.

**Second fix.** A resting node takes a log from a saturated one whose senders or workers are behind, if it would stay under 85% or leads three fewer. If it loses a log within a minute, as one with a bad disk does,
this is not tried again for a minute, which doubles each time. So senders can pay for a few more handovers to a bad machine.

On three real one-core nodes with a costly job, a resting node at 99% took one of three logs, and totals were exact. Three tries at making both other nodes rest failed, so only the fake clock shows the stall before the fix.

**Still open.** A node that catches up in any group takes no log, and after a machine is destroyed many do. That rule was kept, since leading would slow the repair of a group that has only two copies.

**The rest** is a lack of CPU. A new leader's workers replay each lane while they share one core evenly with every other thread. After a cut, four lanes took 6 s of CPU and 17 s of waiting.
Nothing slows senders down for the sake of windows.

**Tests.** `StrainTest`: `amongSaturatedNodesASecondLogMovesOnlyIfItsLeadersWorkersCannotKeepUp`, `afterAllHaveRestartedTheNodeThatWonThreeLogsSharesThemThoughEveryCoreIsSaturated`,
and the restored `aClusterThatStaysBusyIsEvenedOutInTheEnd`.
Six cases of `CrowdedNodeTest` fail without the second fix. Its `itSharesWithNodesThatCatchUpInAnotherGroup` is expected to fail, and ends with its control.

**Since 0.5.** A node that leads three more logs than another now shares them without waiting for other groups, and both tests are ordinary: see [small nodes](../small-nodes.md).
