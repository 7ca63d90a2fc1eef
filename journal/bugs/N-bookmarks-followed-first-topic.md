# Another first topic hid the Kafka source's bookmarks

Found by the tester of clients and connectors, a model.

**How it showed.** With expired offsets and `auto.offset.reset=latest`, `--topic usage` became `--topic api,usage`. None of a backlog of 200 counted.

**Cause.** The bookmarks' topic is named after the dead-letter topic, whose default follows the first topic. So the group passed for new.

**Fix.** A group without offsets reads every topic of bookmarks that it may, and takes the newest for each partition. Looking only beside the topics
that are read would miss a first topic that was dropped, and a changed `--dead-letters`.

**Cost.** Such a start also reads other sources' bookmarks.

**Test.** `KafkaRecoveryTest.aForgottenGroupFindsItsNewestBookmarksUnderAnyDeadLetterTopic`.
