# Corrections after a backup vanish with no flag

**Found by** a model, by reading.

**How it shows.** A cluster backfills or restates a sealed window after its last backup, and is lost. The restored one invoices that window as it was, and calls it sealed.

**In a planned move** this was a bug, and is fixed: a [closed cluster](../planned-move.md) takes no backfill and begins no restatement. So are [backfills that waited](W7-restore-hides-waiting-backfills.md) when the backup was taken.

**After a loss** it stays. Any sealed window can be corrected at any time, and the only record of that went with the cluster. A true flag would be on every restored window, so every restored invoice would need `--allow-incomplete`,
and the flag would no longer pick out the windows that are known to lack something. `restore` now says from what time corrections are missing, and the manual says to back up after each.
A PostgreSQL sink that had copied them keeps them in `superseded_adjustments`. It knows that those windows are short, so [its view refuses them](N-view-invoices-missed-windows.md) until the operator deletes those rows. Only a copy that is written as corrections are made could close this.

**It is said where an invoice is made.** Whoever invoices did not see what `restore` printed. So `/v1/invoice-standing` has `lacks_corrections_after` for a span with such windows, also after further moves, and `export` and the sink warn.
`usage` and `export --json` have that field too, since programs invoice from them. The read of a window stays as it was, for it holds no corrections. A view in PostgreSQL can only answer or fail.

**Tests.** `RestoreTest.windowsOfALostClusterSayThroughLaterMovesThatTheyLackItsLastCorrections`, `PeriodUsageTest`, `KeepingDataTest`, `MetersTest` and `FenceTest.aClosedClusterEndsAnOperatorsRestatementAndBeginsNoneUntilItIsOpenAgain`.
