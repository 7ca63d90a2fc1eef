# A source that went back to 0.5.0 missed a topic that was made again

**Found by** a tester of the fix of [B34](B34-two-clusters-share-a-group.md), a model.

**How it showed.** It named no gap, and with `auto.offset.reset=latest` it went on at the deleted topic's offset: 80 of 130 events were billed.

**Cause.** A bookmark's metadata began with the cluster, and 0.5.0 checks only metadata that begins with the topic's id.

**Fix.** A bookmark has the cluster in a header. A committed offset has no other place for it than its metadata, but Kafka deletes those with their topic.

**Cost.** None.

**Test.** `KafkaGroupTest`.
