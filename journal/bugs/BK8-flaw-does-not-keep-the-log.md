# A flaw did not keep the log that could mend it

**Found by** a reviewer of the promises, a model.

**How it showed.** Without an archive, an incomplete span could be restated only for about two hours.

**Cause.** `Leadership.follow` trimmed by retention, the lanes and the orders to mend, and knew nothing of flaws.

**Fix.** `LogForFlaws` keeps the log from a mendable flaw's first large window. Nothing gives a flaw up, so the hold has two bounds: 7 days after its last window, and room. Control ends it for all logs once any node's replicas could not double, which is long before ingest stops.
A first try counted a new, shorter retention back from an answer that was older than the flaw, and lost the log all the same.

**Cost.** Without an archive, each node asks the ledger once a minute, and keeps up to a minute more of log. A flaw that nobody mends can take half of the disks for a week.

**Test.** `LateAdditionInvoicesTest.aFlawedSpanCanBeRestatedAfterTheLogsRetention`, `LogForFlawsTest`, and one in `DiskRoomTest`.
