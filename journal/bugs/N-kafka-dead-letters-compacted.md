# Kafka compacted the dead letters away

Found by the tester of the client's and descriptors' fixes, a model.

**How it showed.** With the brokers' default at `compact,delete`, 3 of 200 dead letters were left.

**Cause.** The source made the topic with the default policy, and letters keep their records' keys.

**Fix.** It makes the topic with `cleanup.policy=delete`. In 0.4 a topic that already existed was not looked at. Now it gets [the check of the topics that are read](N-kafka-compaction-skips.md). Changing its policy was the other way, but the topic is the operator's.

**Test.** `KafkaDeadLetterTopicTest`, `KafkaRecoveryTest.aCompactedTopicForDeadLettersIsRefused`.
