# One tenant's fast clock stopped the Kafka source for all

**Found by** a tester of clients and connectors, a model.

**How it showed.** A tenant 100 s ahead filled its room for early events, and got `unknown`. A punctual tenant in another Kafka partition lost 380 of 900 events to dead letters.

**Cause.** Whole polls settled in one order, so the waiting records filled the source's memory, and every partition was paused.

**Fix.** Each partition settles by itself, and has a share of the memory that no other can take. A first try only paused one that held as much as was still free. A tester of the fix, a model, then filled the source from 16 partitions. Tenants in the same partition still wait: an offset cannot pass a record that has not counted, and memory is finite.

**Cost.** A poll becomes one shipment for each partition. A topic of one partition has about a quarter as much in flight. With the other fixes to the source, it took a third more CPU than 0.3.0, and about twice as long, on a host that was short of CPU. The manual has [the present figures](../../docs/performance.md). With the first try it was a fifth more CPU and 1.3 times as long, on a quieter host.

**Test.** `DeliveriesTest`.
