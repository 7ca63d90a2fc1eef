# The Kafka source stopped at a gap of records that had counted

**Found by** the tester of the fixes to connectors, a model.

**How it showed.** A source was killed, and stayed away until Kafka had dropped its offsets and the records. It then refused to start, though every record had counted.

**Cause.** Our own fix of K4. With no offsets the source goes by its bookmark, which was up to a minute old.

**Fix.** Bookmarks that have changed are written as soon as a budget allows: 2 s after the last write, or a quarter of a second for each of its partitions. Writing one with every commit was rejected, since a start may have to read a day's. A kill in those seconds can still leave counted records in a gap, as a kill before a commit always could. So the message says that they may not have counted.

**Cost.** A busy source opens a producer every 2 s, and writes about four bookmarks a second.

**Test.** `KafkaRecoveryTest.recordsThatCountedBeforeAKillAreNoGapOnceOffsetsAndRecordsHaveExpired`.
