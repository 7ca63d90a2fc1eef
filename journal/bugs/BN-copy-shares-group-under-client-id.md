# A restored copy took half of a cluster's events from Kafka

**Found by** a tester of the connectors, a model.

**How it showed.** With a `client.id` in both sources' properties, 60 of 110 were billed.

**Cause.** That id replaces the one that names the cluster, and an heir may take its ancestor's offsets.

**Fix.** A source does not join while an unnamed member reads its topics and their offsets name another cluster.

**Cost.** Of an heir's sources that start at one moment with a `client.id`, one may have to be started again.

**Test.** `KafkaGroupTest`.
