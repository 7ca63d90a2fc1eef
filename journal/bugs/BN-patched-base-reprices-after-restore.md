# Open: a restore reprices a guarded window whose base was patched after the plan

**Found by** a tester of the fixes, a model.

**How it showed.** A guarded plan to v2 completed, and v1 got a plain patch to the price 7. After a restore from the archive, the guard rolled back and the open window sealed at 700 for 100, with no warning. 0.5.0 does so too.

**Cause.** `RelivedControl.isPatchedSinceItEnded` and `PatchedWindows.openAt` look only at the candidate's fences and at owners' cells.

**Fix.** None yet, and none was tried. The lead is to restore such a window unguarded, with a `REPRICED` order.

**Cost.** None.

**Test.** `RestoredPatchesTest.aPlainPatchOfAGuardsBaseAfterItsPlanRepricesNothing`, which is expected to fail.
