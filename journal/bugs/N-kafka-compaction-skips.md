# The Kafka source passed over compacted records in silence

Found by the tester of clients and connectors, a model.

**How it showed.** With `cleanup.policy=compact,delete` and records keyed by tenant, 3 of 202 counted after a stop of the source.

**Cause.** A gap shows only at a partition's start.

**Fix.** The source stops at a compacted topic. The first fix read the setting only at a start; now it is read every 10 s too. `--accept-gap TOPIC@compaction` is for topics in which no two events share a key.

**Without the right `DescribeConfigs`,** 0.4 only warned, so that [a source with the rights of 0.3.0 would start](N-bookmarks-needed-new-rights.md). That lost events by default, so now it stops too, and the same option lets it go on.
Stopping at holes in the offsets was ruled out, and not built: a consumer sees the same holes at every transaction's marker.

**Test.** `KafkaRecoveryTest.aCompactedTopicIsRefusedUntilThatIsAccepted` and `compactionThatIsTurnedOnLaterStopsTheSource`. `KafkaRightsTest` has the source without the right.
