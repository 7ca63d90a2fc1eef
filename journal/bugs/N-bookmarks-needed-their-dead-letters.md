# Deleting an old dead-letter topic hid its bookmarks

Found by the tester of the Kafka source's fixes, a model.

**How it showed.** `--dead-letters` changed from a custom name, and the old topic was deleted. With expired offsets and `auto.offset.reset=latest`,
none of a backlog of 200 counted.

**Cause.** The search for bookmarks took `NAME.bookmarks` only if `NAME` existed or ended in `.dead-letters`.

**Fix.** It takes every topic whose name ends in `.bookmarks`.

**Test.** `KafkaRecoveryTest.aForgottenGroupFindsItsNewestBookmarksUnderAnyDeadLetterTopic`.
