# The Kafka source skipped its backlog once the group's offsets had expired

Found by the tester of connectors, a model.

**How it showed.** With `auto.offset.reset=latest`, a source that had been down for longer than `offsets.retention.minutes`
counted none of 200 waiting records.

**Cause.** A group without offsets was taken for a new one.

**Fix.** `Bookmarks` keeps a copy of the offsets in a compacted topic, written when the group first meets a topic, each minute,
and at a stop. A group is new only if it has no bookmark. Without a commit, a partition starts at its bookmark, or with `earliest`
at its oldest record if that is earlier, so deleting a group still reads everything again.

**Other ways.** Never skipping with `--backfill` would bill history that the operator meant to skip. Taking the dead-letter
topic's existence for a sign of an earlier run fails where operators make it. Neither finds what was deleted during the outage,
and a week's outage usually outlasts both retentions.

**Cost.** One more topic, with format 1, and the rights to it.

**Test.** `KafkaRecoveryTest.aGroupThatTheBrokersForgotKeepsItsBacklogAndStopsAtAGapUntilThatIsAccepted`.
