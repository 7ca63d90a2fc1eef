# `--abandon` gave up a mend that had not been tried

**Found by** the tester of recomputes after restores, a model. [The first fix](N-abandon-drops-own-mend.md) guessed by time.

**How it showed.** Abandoning a backup's correction also dropped the restored cluster's own correction of backfills, if that was unfinished ten minutes after its window was due to seal.

**Cause.** One mark finished everything in the span, and only the node on duty knew whether a mend had failed.

**Fix.** The mender tells the ledger when a try fails. Abandoning is a new mark, which drops inherited entries and failed ones, and leaves the rest and their runs. The ten minutes are gone. The old mark does what it did, since logs are replayed.

**Not chosen.** Dropping only the inherited entries when there are any. A second run of the same command would then drop the own one, and every command must be safe to run again.
Trying the mend inside the command: two nodes that mend one window end each other's runs, which looks like a failure.

**Left.** A try that failed for a passing reason counts as failed. What is then abandoned is [marked](W19-abandoned-span-unmarked.md), so no wrong number passes.

**Test.** `FenceTest.abandoningABackupsCorrectionLeavesTheClustersOwnMendUntilThatHasFailed`.
