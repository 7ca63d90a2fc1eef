# Another source's offline bookmarks stalled the Kafka source

Found by the tester of the Kafka source's fixes, a model. It came with [the search of every topic of bookmarks](N-bookmarks-followed-first-topic.md).

**How it showed.** A broker that held only another source's bookmarks was down. After a partition was added, a restarted source read nothing
until the broker was back, and 200 of 200 events were too late. A new group exited.

**Cause.** No partition was placed until every topic of bookmarks had been read.

**Fix.** The search leaves out other topics that have no leader. A partition without a bookmark starts at offset 0, which passes over nothing.

**Cost.** While such a topic is offline, a group that looks new and would start above offset 0 is refused. The message names the topic.
A topic that has a leader which the source cannot reach still holds up the search.

**Test.** `KafkaRecoveryTest.offlineBookmarksOfAnotherSourceStopOnlyAStartThatPassesOverRecords`.
