# The Kafka source read nothing while over 80 partitions waited

**Found by** a tester of [an earlier fix](N-paused-partitions-fill-source.md), a model.

**How it showed.** A tenant's early events waited in 120 partitions, and a punctual tenant's partition was not read until they were due.

**Cause.** The consumer keeps each paused partition's last fetch, so the source stopped reading to stay within its heap.

**Fix.** At that limit, `Throttle` has each partition that has waited for 2 s drop its fetch. `Offsets` seeks it to an offset that no log reaches, and leaves it unpaused. The consumer drops the stale fetch and asks the broker, whose "out of range" proves that the fetch is gone. The partition is then paused, and no longer counts towards the limit. Once it has room, it goes back to its next offset with that offset's epoch, so a truncation still shows. Commits never come from the consumer's position.

**Other ways.** Seeking away and back at once drops nothing, since the consumer looks only when it polls an unpaused partition. Smaller fetches give no bound, since a broker always sends one whole batch.

**Cost.** Reading stops for up to about 2 s each time the limit is reached, and dropped records are fetched twice. Below the limit nothing changes.

**Test.** `DeliveriesTest.aPartitionIsReadHoweverManyOthersWait`, and `KafkaSourceTest.partitionsThatDropTheirFetchesWhileTheyWaitLoseNoRecord`.
