# The Kafka source skipped records after a truncation

Found by the tester of connectors, a model.

**How it showed.** After a restart, or while a transaction was open, a quiet partition's commit lost its leader epoch. Kafka then
lost 50 records in a power cut, and 150 of the next 200 counted.

**Cause.** The consumer gives a next offset also for an empty fetch, with no epoch. That overwrote the good commit, and a position
without an epoch is never validated.

**Fix.** `Offsets.track` ignores such an entry. An offset that 0.3.0 stored without its epoch gets one with the partition's next
record.

**Cost.** None.

**Test.** `KafkaRecoveryTest.aQuietPartitionKeepsItsLeaderEpochThroughARestart`.
