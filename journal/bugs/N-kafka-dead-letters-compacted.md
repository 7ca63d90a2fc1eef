# Kafka compacted the dead letters away

Found by the tester of the client's and descriptors' fixes, a model.

**How it showed.** With the brokers' default at `compact,delete`, 3 of 200 dead letters were left.

**Cause.** The source made the topic with the default policy, and letters keep their records' keys.

**Fix.** It makes the topic with `cleanup.policy=delete`. A topic that already exists keeps its policy.

**Test.** `KafkaDeadLetterTopicTest`.
