# Two clusters with a topic each could not share a group's name

**Found by** a tester of the fix of [B34](B34-two-clusters-share-a-group.md), a model.

**How it showed.** Under 0.5.0, each read its own topic with the default group. After the upgrade the second source exited 1, and advised its own `--group`. With `auto.offset.reset=latest` that skipped its backlog: 50 of 250 events were billed.

**Cause.** Any member of another cluster was refused, whatever it read.

**Fix.** A member's client id names its topics too, and only one that shares a topic is refused. Its assignment would not do, since that is empty during a rebalance.

**Cost.** The client id is longer.

**Test.** `KafkaGroupTest`.
