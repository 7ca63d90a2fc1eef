# Open: a flaw does not keep the log that could mend it

**Found by** a reviewer of the promises, a model.

**How it showed.** Without an archive, an incomplete span can be restated only for about two hours.

**Cause.** `Leadership.follow` trims by retention, the lanes and the orders to mend, and knows nothing of flaws.

**Fix.** None yet, and none was tried. Nothing gives up a flaw, so a hold would fill the disks and stop ingest if nobody restated. It needs a bound or such a command.

**Cost.** None.

**Test.** `LateAdditionInvoicesTest.aFlawedSpanCanBeRestatedAfterTheLogsRetention`, which is expected to fail.
