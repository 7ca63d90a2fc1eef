# `send` and the Kafka source left invalid events off the refused list

**Found by** a tester of clients and connectors, a model.

**How it showed.** Of 30,000 invalid events in a file, 10,049 were listed, and `dropped` was 0. Fifty events with 1.1 KB of data before their attributes became one entry of no tenant.

**Cause.** The first came from our fix of a stalled source, which dropped reports past a bounded queue. The second is older: a report held only an event's first 1,024 characters.

**Fix.** A sender waits for room while reports take under 0.7 s. Otherwise it drops them, and tells the cluster how many. A report holds as much of an event as the HTTP path keeps, and is bounded in bytes.

**Cost.** A stream of invalid events is read only as fast as the cluster lists them. A source that ends while its reports fail cannot tell of them, but has warned.

**Test.** `InvalidReportsTest`.
