# A replaced build's late addition was only logged

**Found by** a tester of release 0.5, a model.

**How it showed.** `v2` restated a window and was retired. Its build then computed a backfill, and added after `process` had returned. The node logged that, `status` was silent, and `usage` and `export` gave 1 for 2.

**Cause.** A late use reached control only in the report of a version's worker, and control took it only for that version's present build. A [kept build](W4-restated-window-loses-its-build.md) has no such worker.
The same went for one that came between a patch and its fence, or just after a `restate` whose version was then patched or retired.

**Fix.** A heartbeat carries the node's late uses by build, until control has recorded them. Control records any build's, and forgets none. The ledger [doubts](R6-late-addition-is-invoiced.md) the windows from the build's own fence to the next one.

**Cost.** For a replaced build it doubts more than it must: windows that its successor recomputed, and those that the successor backfilled. An adjustment names only its version.
What nodes stored under 0.4 is not reported, since those spans may have been put right by a recompute long ago.

**The same kind.** `restate --later-backfills` passed for a restatement, so a span that was handed over before the report was not doubted. The ledger now keeps which build its rows are from.

**Test.** `RestatingBuildTest.itsLateAdditionSpoilsTheInvoiceThoughItsVersionIsRetired`, `LateUseTest` and `LateAdditionsTest`.
