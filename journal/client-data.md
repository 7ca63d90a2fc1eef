# Data in the Java client

**Problem.** An event with `data` cost its caller over 1,200 ns and about 2 KB of garbage. The map went
through Jackson for each event, and each name through `getBytes`.

**Chosen.** `EventBatch` writes names and JSON straight into its buffers. `EventData` is a reusable builder, for callers that
want no map either. The wire form stays JSON text, so the node holds it to the same rules as HTTP with the same code.

[`CallerCost`](client-data/CallerCost.java), four fields, two runs on an 8-core AMD EPYC VM. It leaves out `send` and the caller's own objects.

| | ns an event | garbage, bytes |
| --- | --- | --- |
| `add(UsageEvent)` in release 0.2 | 1,490 and 1,253 | 1,900 |
| `add(UsageEvent)` now | 507 and 317 | 0 |
| `Series` and `EventData` | 150 and 150 | 0 |

The record is still sorted by key, so that equal maps have one shape in the log whatever their class. Lists and nested maps still go
through Jackson. By reading, `send` makes 25 bytes of arrays an event, for routing and results, and no object.

For the cluster, `bench --via client --rate 500000 --ramp none` cost 4.5 CPU-s per million against 18.8, one run each on the same VM. The release carried
only 318,000 events a second of that. The gain is the server's, since the bytes on the wire are the same.

Bare events did not get cheaper. Flat out, `bench --load bare --ramp none` cost 1.66 against the release's 1.59. Workers took 0.05 of that, and the
threads that store identities 0.82 cores against 0.24.

**Not built.** Jackson's generator can be reused, but only through a stream that it flushes for each event; it was not measured. Sending columns
would spare the node a scan of the JSON, and would need a second validator.
