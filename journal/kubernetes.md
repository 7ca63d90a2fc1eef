# Kubernetes

## The problem

A StatefulSet restarts the next pod once the last one is ready, and a disruption budget counts ready pods. But `/readyz` says only that log time advances on a node, which is true long before its replicas
are current. So an update or two evictions could stop a second node while the first was still at the rejoin gate. Pods also change their address at every start.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What holds an update back? | `caught_up` as the readiness probe; `minReadySeconds`; an operator program; a startup probe | A startup probe, `/startupz`. As readiness, one dead node would take all the others out of the Service. No fixed wait fits both a restart and a lost disk. An operator is a second program to keep. |
| Whose replicas count? | All; this node's | This node's. Otherwise, with one machine dead, no node that restarts would ever serve. The cost is that an update which begins while a pod is down is not held back, so the manual says when to begin. |
| A liveness probe? | `/healthz`; none | None. A node exits when it cannot go on, and a probe would kill the nodes that are merely overloaded, all at once. |
| Zones | A StatefulSet for each; an init container that asks the API; the pod's label | The label. Several sets would roll at the same time, and asking the API needs the right to read every Node. Kubernetes copies the label from 1.35 on, and before that behind a feature gate. Three nodes need no zone names, since each holds every replica. |
| Certificates | One for each pod; one wildcard | One. All pods of a set mount the same Secret, so separate keys would protect nothing, and growing would need a new Secret. |

## The test

No container engine was at hand. `system-tests/kubernetes` runs a real etcd, API server, scheduler and controller manager, so the real controllers decide the order of restarts and refuse evictions. A stand-in for the kubelet runs each
pod's own command as its user, with its volumes and probes, in a network namespace with a new address. The install commands are read from the manual.

## What it found

**Java keeps a name's address for 30 s, and its absence for 10.** Links looked a name up again at each connect, and so were thought to follow a move. With new addresses a rolling update of three nodes took 76 s, and each
lost disk 33 s. With both times at 1 s they took 13 s and 5 s. Those are one run each on a busy machine. In the second, no ack took over 0.2 s. A Java client runs in its user's JVM, whose setting it must not change.

A wrong guess: that 1.34 copies the label `topology.k8s.io/zone`, as the plugin's published documentation said. 1.34.3 copies `topology.kubernetes.io/zone`.
