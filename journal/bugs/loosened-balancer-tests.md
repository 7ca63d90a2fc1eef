# Four tests had been loosened

Found by a model that read every change to an existing test.

| Test | What is back | What changed in the product |
| --- | --- | --- |
| `StrainTest` | Loads of 0.9 and 0.68, waits of 50 and 60 s, and `aClusterThatStaysBusyIsEvenedOutInTheEnd` | [A busy cluster is evened out](K13-windows-stop-behind-a-crowded-node.md). A round that evens out moves up to half of a node's share, not a quarter. It still at most doubles what a node leads. |
| `MembershipTest` | The wait of 30 s | The same larger rounds |
| `UnevenMachinesTest` | Under 4 handovers, and recovery in 240 s | A node that leads an extra log passes it on only for a lasting gain of 20 points. Relief after 8 s needs 90%, not 85%. The recovery needed no change. |
| `SlowPartitionTest` | A node that lags by 3 s, beside the one that lags by 10 | [Its elections no longer feed themselves](K16-elections-with-no-fault.md). |

A second reading, also by a model, found these still looser. Only `MembershipTest` needed a change in the product.

| Test | Now |
| --- | --- |
| `StrainTest`: a node at 80% that leads nothing takes its share only once senders wait | It had been deleted. It is back, with its load and waits. |
| `StrainTest`: a saturated node gets no leader | Its wait had gone from 120 to 55 s. The old one asserted K13's bug. Now the node must have none until it has been up for two minutes, and its share a minute later. |
| `MembershipTest` | Its first assertion is back, which counts control and the ledger too. It failed, so the balancer again counts each as at least one log, where there are ten logs or more for each node. |
| `KeepingDataTest` | It took either of two windows as an export's last incomplete one. Now what the backup had sealed decides which. |

**Two of `StrainTest`'s old demands were wrong.**

- A slow new leader had to keep its log for 18 s and lose it by 30. But a large log was then [measured](../leaders-follow-load.md) to be slow for up to 20 s under any new leader, and was passed on three times, so the wait became 30 s.
  Now the log must stay for 28 s and be gone by 32, which leaves 4 s of slack where the first test left 12.
- A node at 90% that led nothing had to get no leader from a slow one for three minutes. That case came with the reversal of `aClusterThatStaysBusyIsEvenedOutInTheEnd`, which gives such a node its share by then.
  The older one is back unchanged, and the newer one holds for two minutes.

**`SlowPartitionTest` cannot go back to 3 s alone.** It proves from `logged_at` that a partition took events before it had the epoch. With 3 s, that holds only if a command and a batch take under 2 s together. On two quiet cores
that proof failed in five of five runs that got so far. So it was a test of speed, and 10 s is the harder fault. Now both lags run at once, with every assertion as it was.
The node that lags by 10 s meets those assertions alone, so a further test proves the race for each node. It sends probes all through a step, and needs one that a log of that node took within its lag before
the step's time in the trail. Every probe must be counted by its owner. A step that misses the race is followed by another, up to five in all.
Those are five tries at inflicting the fault, and none at passing: one miscounted probe in any step fails the test. The first test, `eventsThatCrowdTheBoundaryLandInExactlyOneVersion`, still has one step.

**Failed tries** for the wandering machines, which had 6 handovers: relief after 8 s only from 90 or 95%, and otherwise after 40 or 45 s, gave 4 to 6, and some broke other tests. Nearly every handover moved a second log
from one ordinary machine to the next, which no threshold on one reading can tell. The bound holds for the test's seed, and was not tried with others.
