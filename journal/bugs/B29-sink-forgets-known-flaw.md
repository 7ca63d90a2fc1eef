# After a restore, the sink unlisted windows that it knew to be short

**Found by** a tester of backups, a model.

**How it showed.** A caught job's window gave 1, without the lost 5, and no error.

**Cause.** The sink kept only the flaws that the present cluster has.

**Fix.** A takeover lists as `was_uncorrected` each flaw that was seen after the backup and that the new cluster lacks, with the later levels. A restatement of all tenants in that span ends it, or an operator deletes the row.

**Cost.** None.

**Test.** `SinkAfterLossTest.aFlawThatTheLostClusterFoundAfterItsBackupStaysListed`.
