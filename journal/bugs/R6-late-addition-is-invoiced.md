# A job's late addition left a short total that `export` took

**Found by** earlier testers, models. Release 0.4 listed it as a known issue.

**How it showed.** A job added from another thread after its window had sealed. `status` reported that, but `usage` and `export` gave the short total as sealed.

**Cause.** Only control knew of it, and invoices ask the ledger.

**Fix.** Control sends the ledger an order, `DOUBT`. The ledger takes nothing more from that build, and lists what it has computed as lost corrections, which `usage`, `export`,
the PostgreSQL sink and backups already ask for. A recompute or a restatement takes its windows off the list, one by one.

Any earlier addition may have been lost too, so the list has all of the build's windows. It spares what it safely can, since a span whose log is gone stays incomplete for good:

| Spared | Why |
| --- | --- |
| Other versions' buckets, and all windows of a version that only ran in shadow | It computed none of their rows. |
| Windows that have sealed under a guard that allows no difference | They matched the base's. [Unsealed ones](N-late-addition-then-waiver.md) may yet be waived. |
| Windows that had sealed 300 s before a patched build's fence | An older build made them. |
| Windows that another build has restated | That replaced every row. |

**Wrong guess.** At first the span was to be one for all sizes, as for an unfinished restatement. But the patch recomputes the unsealed hour, and that is then right while its sealed minutes are not.

**The gap.** The ledger hears of it at the next tick, and `status` used to show it up to a second before. Now `status` shows it once the ledger has the order. Having each invoice ask control instead
would cost every read a call, and stop invoices while control has no leader. The gap was too narrow for a test on real processes to hit, so `StuckStatusTest` holds the ledger back.

**What is left.** While the ledger or control does not answer, or log time stands still, `status` says that, and shows the addition at once. The trail and the node's log have it a tick early. An addition that never comes, because its process has ended, is never reported.
One of a [replaced build](N-replaced-build-adds-late.md) is.

**Test.** `HostileJobsTest.anAdditionAfterItsWindowSealedIsReportedThroughARestartAndRestated` and `LateAdditionsTest`. `LateAdditionInvoicesTest` has PostgreSQL and a restore.
