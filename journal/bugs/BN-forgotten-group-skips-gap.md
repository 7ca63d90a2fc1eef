# A forgotten Kafka group passed for a new one

**Found by** a tester of release 0.5, a model.

**How it showed.** The operator had made the topic of bookmarks with the brokers' default policy, so they expired with the group's offsets. The source started at the oldest record, and 100 of 300 events were billed. A source without the rights to that topic refused, but did the same once it was given them, as it advised.

**Cause.** No bookmark was taken as proof of a new group.

**Fix.** It is proof only in a topic that deletes nothing. Otherwise the group starts at offset 0, so what is gone is named as a gap, and a group that would skip history is refused. The source also lifts the brokers' default retention from that topic.

**Cost.** A new group needs `DescribeConfigs` on a topic of bookmarks that exists already, or one `--accept-gap`.

**Test.** `KafkaRecoveryTest.aGroupWhoseBookmarksMayHaveExpiredIsNotTakenForNew`.
