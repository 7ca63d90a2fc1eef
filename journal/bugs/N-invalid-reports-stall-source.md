# With one node cut off, a few invalid records all but stopped the Kafka source

Found by a tester of clients and connectors, a model.

**How it showed.** It committed 100 records a second, and 7,227 valid events turned too late.

**Cause.** Each shipment's receipt waited for its invalid records to be reported, and the cut-off node took a second for each
report.

**Fix.** `InvalidReports` gathers them in a bounded queue, and nothing waits for it but `close`, for 10 s. Likewise, after a
commit has timed out, the source reads for as long before it tries again.

**Cost.** Behind a slow node, invalid events are [dropped](N-refused-list-loses-sent-events.md) from `switchyard refused`, with a warning. They still have their
dead letters or lines.

**Test.** `InvalidReportsTest`.
