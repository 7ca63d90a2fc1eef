# A restore hid backfills that were waiting

**Found by** the tester of invoices, a model.

**How it showed.** A job failed on one backfill, and 99 more waited behind it, all answered `adjusted`. The old cluster refused to invoice that tenant. The restored one exported 1 event of 101 and exited 0.

**Cause.** The backup only counted the logs that were ahead of it, as every log under traffic is.

**Fix.** A log whose backfills are not recorded within 2 s says which buckets wait, and the span of their times. The backup's first record has that, and the restored ledger lists each as a [lost correction](W19-abandoned-span-unmarked.md).
For a log that does not answer, or has split since the ledger last heard, all its buckets are listed, over all past time.

**Not chosen.** Buckets without times, which would make a tenant's whole history incomplete. Refusing the backup: a cluster with a stuck job needs it as much as any.
Waiting for `--abandon` first: nothing else can be done about them.

**Cost.** The leader reads each waiting entry once. Spans are by entry and bucket, and over 64 buckets become one span, so a sound invoice near by can be called incomplete.

**Wrong guess.** That only the held buckets of a silent log can have waiting backfills. The simulator restored a short, sealed invoice that way in 9 of 500 seeds.
Listing all its buckets makes most tenants' whole history incomplete, and the new file replaces the last good one. So `backup` asks again for 30 s, and then refuses unless it has `--allow-incomplete`.

**Left.** Files of 0.4 do not say what waited.

**Test.** `PlannedMoveTest.backfillsThatWaitedBehindAFailingOneMakeTheirTenantsRestoredInvoiceIncomplete`. For a silent log, `BackupCommandsTest` and a mistake in `simulator/mistakes.py`.
