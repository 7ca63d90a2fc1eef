# A restore listed a backfill again at a new position

**Found by** a tester of release 0.5.0, a model.

**How it showed.** A reader that followed `/v1/adjustments` through a restore billed 14 for 7.

**Cause.** As in [B3](B3-restore-drops-a-restatement.md).

**Fix.** Backfills that the archive has as adjustments are logged at their own ticks, and those that were waiting at the last. The ledger begins each log's cursor between the two. Adjustments of the last seconds, which the archive lacks, do come again, so a reader that is past the archive's last gets 409. See [the design](../restore-decides-nothing.md).

**Cost.** None.

**Test.** `ArchiveRestoreTest.restatementsAndBackfillsInAnOpenWindowStayAsTheyWere`, and `RestoreTest.aReaderThatIsPastTheArchivesLastAdjustmentIsRefusedAlsoAfterASecondRestore`.
