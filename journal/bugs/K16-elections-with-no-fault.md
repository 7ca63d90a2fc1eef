# A cold cluster held elections with no fault

Found by a model that [checked the promises](../check-of-promises.md): four elections, on five two-core machines. It was not traced.

**How it showed.** Not in [the plan of faults on one machine](../headroom/one-machine.md), whose cold starts had none. But `SlowPartitionTest`, with 200 logs on three nodes, was confined to two cores that other programs also used.
In three runs its groups reached terms 26, 87 and 89, and one batch waited four minutes.

**Cause.** A node's network thread got 5% of a core and waited for it 85% of the time, so heartbeats came over a second late. Each election starts threads, syncs files and asks peers for reports, which made the next heartbeats later still.
Only a group that had just restarted was patient with its leader.

**Fix.** A group that replaces three silent leaders in 20 s becomes as patient: for 90 s, only 4 s of silence count as a loss. A closed connection still counts at once.

The same cluster at 4,000 events/s, on two cores of a quiet machine, by turns:

| | Highest term | Spans of 10 s in which some group had no leader, the founding included |
| --- | --- | --- |
| Before | 7, 3, 5 | 7, 6, 7; one run ended with no event acknowledged any more |
| After | 2, 4, 3 | 4, 6, 4 |

That is few runs, and a small difference. The storm of the busy cores was not run again under like conditions.

**What it costs.** A freeze or a cut in those 90 s stops the group for over 4 s.

**Not fixed.** The first few elections still happen, and founding those 200 logs on two busy cores once did not end within 100 s. With all 200 logs on one core, both builds acknowledged almost nothing: idle heartbeats alone need more than that core.
Patience from the founding on was not tried, since it would slow every failover of a new cluster or a new log.

**A regression.** The first version, which the table measured, counted every change of leader. A tester, a model, showed that after three drains a frozen leader then took 4.2 s to replace. Now only a change that follows silence counts.

**Test.** `ColdStartTest`. With real replicas, three stalls of 2.5 s each caused an election and the fourth none. That was run by hand: it takes 20 s, and needs three elections within a time.

**The test of what is left** is `StallTest.groupThatHasJustBeenFoundedSitsOutStalls`, which is expected to fail. It holds up every call of three real replicas for 2.5 s, as starved network threads do, and the term rises.
The leader wakes 0.8 s after the others. When all woke at once, its heartbeat raced their votes, and the test needed up to five stalls.
Its control is a group that has just restarted, which sits the same stall out.

**A cluster is no reliable test.** Three nodes with 200 logs and 2,000 events/s, confined to one busy core, logged `has no leader` 1,290 times in 45 s, and on four cores never. But confined to one core 30 s after their
founding, at about 1,100 events/s, they began no new term in 40 s. That is one run each.

**Since 0.5.** A measured patience has replaced these rules and `ColdStartTest`: see [small nodes](../small-nodes.md).
