# The Kafka source ran out of memory while the cluster was away

**Found by** a tester of clients and connectors, a model.

**How it showed.** With a backlog in 400 partitions and the cluster frozen, the source died within seconds, on its default heap.

**Cause.** [An earlier fix](N-one-tenant-stops-kafka-source.md) paused partitions one by one. The consumer keeps a paused partition's last fetch, and went on fetching for the others.

**Fix.** Once as many partitions are full as their fetches could fill a third of the heap, none is read. A kept fetch can pin its whole reply, so a reply is now at most 4 MiB. At first it stayed 16 MiB, and a tester of the fix, a model, stopped all of 48 partitions with a tenant that waited in 40.

**Cost.** On a heap of 1 GiB, about 80 partitions that waited for a tenant held up all the others, until [they dropped their fetches](N-waiting-partitions-stop-source.md).

**Test.** `DeliveriesTest.nothingIsReadWhileTooManyPartitionsMayEachHoldAFetch`.
