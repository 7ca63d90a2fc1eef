# A check on four-core machines

**Problem.** The hot path, the row store, identities, failover and restarts had just been rewritten, and guarded sealing, backfill and
splitting were new. A model that wrote none of them listed the promises, recorded clients while separate machines failed, and checked the record.

**Result.** No promise was broken in three runs of 190 million events each. Some [delays missed their limits](#misses).

## What was checked, and by what

`load` sent Meterline's JSON at 100,000 events/s to each of three clusters. `chaos --url` and a new [recorder](recorder.py), which shares no code
with the project, ran beside it. The [plan](four-core-machines/plan.md) has the faults. The machines were AMD EPYC VMs (family 26, 2.6 GHz), whose speed on a short loop differed by up to 2.7 times.
All founders but one were 27 to 54% busy, with under 5% steal. **One of B's had 25 to 35% steal**, and was 70% busy.

| Promise | Checked by |
| --- | --- |
| An accepted event counts exactly once, and a refused one adds nothing | all three |
| A final reply holds exactly the events before `as_of`, as their owners compute them | `load`, `chaos` |
| Amendments stay within lateness; versions never go back; a sealed reply never changes | `load`, `chaos` |
| A window's owners never change | `load`, `chaos` |
| Commands hold, the feed agrees on all nodes, log time follows no jump, and all recovers | `chaos` |
| A guarded wrong candidate never seals a wrong row | `chaos` |
| A backfill is adjusted once in each size and is in no total, also when sent twice at once | recorder, `chaos` |
| `too_late` is certain: such an event is in no total, and a counted one never gets it | recorder, `chaos` |
| A resend of any age is a duplicate, with its time, a new time or as backfill, also across a split | recorder |
| A restart beside a dead node goes on within one boot, and waits after a reboot or with an old or empty disk | the times of acks |

| | [Pass 1](four-core-machines/pass-1.txt) | [Extra run](four-core-machines/extra.txt) | [Pass 2](four-core-machines/pass-2.txt) |
| --- | --- | --- | --- |
| Nodes' commit | `1192a79` | `7c4b3f0` | `2e6d0ad` |
| Events of `load` | 190.1M | 190.1M | 190.1M |
| Events of `chaos` and the recorder | 3.2M | 3.1M | 3.1M |
| Reads checked | 105,000 | 107,000 | 105,000 |
| Resends that the recorder saw answered `duplicate` | 377,000 | 380,000 | 367,000 |
| Backfilled events | 39,000 | 40,000 | 39,000 |
| Wrong candidates that owned windows | 12 | 9 | 11 |
| Events that `load` and `chaos` could check only within bounds | 3,257 | 974 | 6,118 |
| **Broken promises** | **0** | **0** | **0** |

## Delays

For one lost machine the limits are 3 s without acks, 5 s of lateness, and 30 s from a restart to a useful replica. A gap is the time between
fully answered requests that touch every log, through any node. A replica counts as useful once `status` calls it current. The linked files have the samples.

| One fault | Pass 1 | Pass 2 |
| --- | --- | --- |
| Gap: a kill | at most 1.2 s; under 0.5 s in A | under 1 s; under 0.5 s in A |
| Gap: a freeze, a cut, a one-way cut or power loss | at most 1.6 s | at most 1.5 s |
| Gap: a slow disk (the Java client's wait) | 1.7 s (**3.0 s**) | 1.2 s (2.0 s) |
| Gap: a kill at a split, to 6 and to 12 logs | **3.3 s**, 2.3 s | 1.7 s, **3.2 s** |
| The latest window in A and C | 3.4 s | 2.7 s |
| Restart in A and C | at most 12 s | at most 11 s |
| Restart with an empty and an old disk, in A | 23 and 28 s | 25 and 26 s |
| Restart of the machine with steal | 17 to 26 s | 20 to 27 s |

| Several faults, in B | Pass 1 | Pass 2 |
| --- | --- | --- |
| A restart beside a dead node: from its start to acks | 5 s | 9 s |
| Power loss of all: from the starts to acks; the aim is 15 s | **16 s** | 14 s |
| All killed: the gap | 10 s | 8 s, with a window 22 s late |
| Power loss beside a dead node: from that node's start to acks | 10 s | 17 s |
| An old disk beside a dead node, likewise | 29 s | 29 s |
| An empty disk beside a dead node, likewise | not run | 20 s |

In the last three rows nothing was acknowledged until the dead node was back, as promised.

## Misses

- **A kill at a split stopped acks for 3.2 and 3.3 s**, in two of four cases. In the one that was traced, founding the new log took 1.2 s, and its first election
  waited a whole timer. The winner stepped aside while its replicas still loaded, the next term elected nobody, and the third came a timer later. Standing at once,
  and only when loaded, should save over a second. That is reasoning, and was not built.
- **A handover can make a window late.** One to the machine with steal was followed by a window 5.1 s late, with no fault in force. One to a restarted node was followed by one 3.4 s late.
  The cause was not traced.
- **In B a replica took up to 82 s to be current**, of which up to 30 s was the wait for the dead node. From that node's start it was 52 s at most, while
  the senders' backlog came in at up to three times the rate. That node itself once took 33 s. In pass 1 an empty disk took 53 s with both peers up, one of them just restarted.
- **A lossy link** (15%, and 200 to 300 ms) made a window 6.7 s late, and the Java client wait 3.8 s, in the extra run.
- A request that `load` had sent to a frozen or cut-off node took up to 12 s, although other nodes answered.

## Mistakes of the check, and its limits

- In pass 1 one machine's wait for `caught-up` lost a race with another's kill. So the empty disk met a live peer, and the late kill fell into the clock jump.
  The plan now has both cases on purpose, and the extra run covered the missed one.
- Pass 2 was started twice. The first time its faults were never scheduled, and it was stopped after 8 minutes with no wrong total.
- `load` took a version's scale only at its start, so it would have called a guarded candidate's right sums wrong. It now follows deploys.
- A reboot was simulated: the machine's uptime ran on. Each run is 11 minutes, with a lateness of 60 s, so nothing here fills memory or a disk, or forgets an identity.
- The [older plan](../headroom/plan-of-faults.md), with one-core machines at 400,000 events/s and more, was not repeated. Nor was an hour without faults.
- `67569ca`, which refuses to copy a snapshot that would fill the disk, came after pass 2.
