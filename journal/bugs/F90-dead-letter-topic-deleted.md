# A deleted dead-letter topic stopped the Kafka source

Found by the tester who followed up the leads on connectors and clients, a model.

**How it showed.** After the topic was deleted, the next refused record stopped all commits, and then all reading.

**Cause.** The topic was made only at the start, and the producer waits for it without limit.

**Fix.** Once a delivery has waited 5 s, the source makes the topic if it is missing. If it may not, it exits and names the topic.

**Cost.** None.

**Test.** `KafkaRecoveryTest.aTopicThatIsMadeAgainStopsTheSourceUntilThatIsAcceptedAndIsThenReadFromItsStart`.
