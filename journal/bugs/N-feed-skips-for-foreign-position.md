# The feeds were silent for a position of another cluster

**Found by** a developer, a model, who looked for the mistake of [the sink](N-sink-skips-refounded-cluster.md) elsewhere.

**How it showed.** A reader had stored position 10, and the cluster was founded again without a restore. `changes --after 10` exited 0 with no changes, though the new cluster had sealed windows.

**Cause.** Positions begin at 0 in each cluster that is not restored, and `/v1/changes` and `/v1/adjustments` took any position.

**Fix.** A position past the end of a feed gets 409, unless the cluster that this one is restored from can have given it out.

**What is left.** A reader that is away until the new cluster has passed its position cannot be told apart. Beginning every cluster's positions at its founding time would close that, but replay would renumber the feeds of released clusters, unless a new format marked the change.

**Test.** `OperationsCases.aPositionThatThisClusterNeverGaveOutIsRefused`.
