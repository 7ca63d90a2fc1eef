# With one broker down, the Kafka source could not start

Found by a tester of the fix for expired offsets, a model.

**How it showed.** The bookmarks' topic had one replica. While its broker was down, a running source stalled 10 s each minute, and
a restarted one exited.

**Cause.** The topic got the brokers' default, every start read it, and the poll loop wrote it.

**Fix.** The source's topics get as many replicas as those that it reads. A group that has offsets starts without its bookmarks,
and `BookmarkKeeper` writes them in the background.

**Cost.** None.

**Test.** `KafkaRecoveryTest.aQuietPartitionKeepsItsLeaderEpochThroughARestart` starts with unreadable bookmarks. The number of
replicas was checked with two brokers, outside the suite.
