# When identities do not fit

## The problem

Meterline's load ran on eight machines with 8 GB each. After 15 minutes the kernel killed two nodes at 7.6 GB: their identities
lie outside the heap, and nothing bounded them. Control then rebuilt the dead nodes' replicas on the others, which were as full.
Ingest stopped. No total was wrong.

The overload tests had all passed, because their `lateness` was seconds. With the default of 15 minutes, any cluster that takes
events faster than its memory allows ends this way, and three one-core machines get there in three minutes.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Do as for a full disk: the node's leaders refuse, and move away | A follower remembers as much as a leader, so the node would go on growing. |
| A limit for each partition, which needs no message | With Zipf tenants the largest partition is several times the mean, and would be held back while its nodes had room. |
| Watch the kernel's free memory | Another program on the machine would stop ingest. And an index keeps its size long after its identities expire, so the refusal would outlast its cause. |
| Forget the oldest identities early | A resend would count twice. |
| **Count a node's identities, and have control name the full nodes to every leader** | Chosen. |

The heartbeat has a flag, and control's answer lists the nodes that have set it. The price is that one small machine holds back
every partition that it has a replica of.

I thought that giving a full node no replicas would end the cascade. A review showed otherwise in control's test rig: a node at its
limit dips below it whenever identities expire, and six of seven replicas moved in the first dip. So the flag has a third value, for a
node that could not hold two more replicas. That part has run only in the rig.

## Measured

| | Three one-core machines, 4 GB, flat out | Five three-core machines, 12 GB, `-Xmx1500m`, 2M events/s, one destroyed |
| --- | --- | --- |
| Limit | 239 million | 1,451 million |
| Most seen on a node | 242 million | 1,458 million |
| Memory still available then | 1.1 GB | 0.35 GB |
| Ingest | 1.5M events/s for 3 minutes, nothing for 12, and then again | 3% under the offered rate, with acks of up to 14 s, until a fifth machine came back |
| Nodes killed | none | none |

The second run was exact. The first filled three times in 35 minutes, and none of its 1,779 reads was wrong, but `load` exited 1: the
cluster was full at the end, and it gave up on its last 228 batches after 9 minutes.

The reserve was 1 GiB and a tenth of memory. One more worker would have used up that 0.35 GB, so it is
now a sixth.

## From a wall to a slope

The limit was a wall: a cluster that filled in 3 minutes refused everything for the next 12. Now [the oldest go to disk](bugs/K19-memory-limit-stops-ingest.md) first.
