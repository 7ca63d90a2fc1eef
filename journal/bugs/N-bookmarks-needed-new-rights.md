# The Kafka source no longer started with the rights that 0.3.0 needed

Found by a tester of the fix for expired offsets, a model.

**How it showed.** With rights only to its topic, group and dead letters, it exited 1. The same tester saw that after a kill and
expired offsets, a gap's message claimed that counted records had never counted.

**Cause.** Every start made the bookmarks' topic. A bookmark is up to a minute old.

**Fix.** A source that cannot use its bookmarks runs, and warns. It refuses only where a group without offsets would start past
offset 0. The message says that the records may not have counted.

**Cost.** That rare start still needs `--accept-gap`: nothing is left that could tell.

**Test.** `KafkaRecoveryTest.withoutBookmarksAGroupStartsUnlessThatCouldPassOverRecords`.
