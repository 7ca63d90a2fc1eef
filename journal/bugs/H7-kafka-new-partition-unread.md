# A new Kafka partition was unread for five minutes

**How it showed.** With a lateness of one minute, the events of a partition that had just been added became dead letters. The group had no offset there, so it showed no lag.

**Cause.** A consumer learns of partitions when its metadata expires, by default after five minutes.

**Fix.** `metadata.max.age.ms` defaults to 5 s. The source already asks for its topics' ids each second, so the brokers notice no more work.

**Test.** `KafkaRecoveryTest.aPartitionThatIsAddedIsReadByTheRunningSource`.
