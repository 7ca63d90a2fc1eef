# The Kafka source skipped the start of a topic that was made again

Found by the tester of connectors, a model.

**How it showed.** The topic was deleted, made again and filled while the source was frozen for two seconds. It went on at its old
offset.

**Cause.** The consumer keeps its position when a topic's id changes, and both logs had leader epoch 0.

**Fix.** Each position carries its topic's id, also in the commit's metadata. The ids are asked for before each commit, and each
second when idle. A partition of another id is read from offset 0. Nothing can tell whether the old topic held unread records,
so 0.4 only warned. But that is a possible loss that nobody need see, so now it is a gap like any other, and the source stops until it is accepted. The gap's name has the old topic's id, so
an option that is left in place allows no later one.

**Cost.** One more call to a broker for each commit. Commits are now at least 100 ms apart.

**Test.** `KafkaRecoveryTest.aTopicThatIsMadeAgainStopsTheSourceUntilThatIsAcceptedAndIsThenReadFromItsStart`.
