# Open: after a kill, the Kafka source repeats a dead letter or names a false gap

**Found by** a tester of the connectors, a model.

**How it shows.** A refused record has two letters. Or the source stops at records that Kafka has deleted, though they had counted. Neither changes a total.

**Cause.** The offset is committed after the letter, and after the cluster's verdict.

**Fix.** None, and none was built. The false gap cannot be closed in Kafka: the verdict is the cluster's, so a kill can always fall between the two, and the records that would tell are gone.
One transaction for a letter and its offset would need a right to a transactional id, which deployed sources were not told to have, and would help only readers that skip aborted records. A letter's headers name its record, so a reader can drop the second.

**Test.** `KafkaDeadLetterTopicTest.aRecordThatIsReadAgainGetsOneLetter`, which is expected to fail.
