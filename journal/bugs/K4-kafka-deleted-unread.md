# The Kafka source passed over records that were deleted unread

Found by the tester of known issues, a model.

**How it showed.** Kafka deleted 200 records while the source was down. It went on with one log line, and showed no lag.

**Cause.** An offset out of range always led to the oldest record.

**Fix.** An offset before the log's start is a `Gap`. The source stops reading, settles what is in flight, since Kafka may have
lost that too, and exits 1 with every gap of its partitions. `--accept-gap` names a gap by its start, so it can stay in a unit
file. A partition that was added later starts at offset 0, so its gaps show too.

**Other ways.** Resetting the group with Kafka's tools needs no option, but only works while no copy runs, and a supervisor keeps
starting them.

**Cost.** A gap in one partition stops the source until an operator acts.

**Test.** `KafkaRecoveryTest.aGroupThatTheBrokersForgotKeepsItsBacklogAndStopsAtAGapUntilThatIsAccepted`.
