# A deposed leader vouched for an invoice

**Found by** the simulator, in about 2 of 1,000 seeds.

**How it showed.** A log's leader was frozen or cut off, and the next one confirmed a backfill. Sealed `usage`, begun afterwards, lacked it.

**Cause.** A sealed read, an export and a backup ask each log whether the ledger has all its backfills. Any replica that believed that it led answered from its own state.
On real nodes the backfill must also take over 2 s to record, since the verdict waits that long.

**Fix.** The replica first has a majority confirm its lead, as the ledger does for a read.

**Cost.** One round of questions to the followers, for each log that a sealed read asks. It touches no disk, and has not been measured.

**Test.** `ConfirmedBackfillTest.sealedUsageTakesNoWordOfALeaderThatHasBeenDeposed`. It was not reproduced on real processes.
