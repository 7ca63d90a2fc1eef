# A patched version billed the backfills of a window that it had restated under 0.3

**Found by** a tester of release 0.5, a model.

**How it showed.** Under 0.3, `v2` restated a window and was then patched like the bad `v1`. After the upgrade a backfill made the invoice 1,002 for 4, with no mark.

**Cause.** That release recorded only the version, so [the upgrade](W4-restated-window-loses-its-build.md) kept whichever build it had by then.

**Fix.** Control keeps that build only if the version has never been patched. Otherwise the backfill waits, and `status` names `restate --later-backfills`, as for a build that 0.4 has replaced.

**Cost.** A version that was patched before it restated makes such a backfill wait too. The span does not say when it was restated.

**What is left.** Release 0.3 left no trace in a window [where nothing differed](N-old-restatement-without-difference.md).

**Test.** `KeptBuildsTest.aVersionThatWasPatchedDoesNotStandForWhatItRestatedUnderRelease03`.
