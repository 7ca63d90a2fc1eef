# Records without a value ran the Kafka source out of memory

**Found by** reading the journal of the Kafka source, by a model.

**How it showed.** 20,000 compressed records with 20 KB of headers and no value ended a source with 128 MiB of heap.

**Cause.** A poll is ended by the deserializer, which Kafka does not call for a missing value. It has no other hook between records.

**Fix.** `max.poll.records` follows the heap, so that records of 64 KiB fill at most a twelfth of it. Polling a few records at a time, and gathering them, was rejected: a rebalance or a truncation could then fall between the polls of one delivery.

**Cost.** A heap under 15 GiB gets smaller polls: 1,365 records for each GiB.

**Test.** `KafkaRecoveryTest.aCompressedBacklogOfRecordsWithoutValuesIsCounted`.
