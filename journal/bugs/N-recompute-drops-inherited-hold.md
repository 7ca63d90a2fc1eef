# A recompute ended the wait for a backup's unfinished correction

**Found by** the tester of restores, a model.

**How it showed.** A backup had a backfill of 5 that was still billed as 5,000. The restored cluster must hold that invoice until `restate --abandon`. After any `patch --recompute` within the large window, `export` said 5,000.

**Cause.** A recompute replaces the entry that `StaleBackfills` has for the same window and version. It also replaced the backup's, and its mend, which lacks those events, then took the entry off the list.

**Fix.** The backup's entry stays beside the new one. Only orders with `sparesBackfills` do that, so an older entry replays as it ran. Every new replacement has that flag, but for a repair of guarded windows alone: those begin after the founding.

**Failed try.** Setting the flag on those repairs too. Control compares their reaches, and replayed a finished repair again.

**Test.** `FenceTest.aBackupsStaleBackfillsOutlastRecomputesAndTheirMendUnlessTheOrderIsOlder`.
