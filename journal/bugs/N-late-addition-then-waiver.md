# A late addition's windows sealed unmarked after a waiver

**Found by** a tester of release 0.5, a model.

**How it showed.** A guarded candidate added too late while its base was stuck. The operator waived it, as `status` advises. `usage` and `export` then gave 1 for 2, while `patch` said that export would refuse those windows.

**Cause.** The ledger [spared](R6-late-addition-is-invoiced.md) every window under a guard that allows no difference, also those that had not been compared yet.

**Fix.** It spares only those that have sealed. The patch's recompute takes the others off the list.

**The same kind.** An order to replace took windows off the list even if it gave them the rows of a build in doubt. That needs a report between the replay's catching up and the order, or a repair from a base in doubt.
It was found by reading, and six tries on real nodes did not hit it. Such an order now takes none off.

**Cost.** A window that matches and seals between the report and the patch must be restated.

**Test.** `LateAdditionsTest.aGuardDoesNotVouchForUnsealedWindowsSinceItMayYetBeWaived` and `aRecomputeThatGivesThemTheRowsOfABuildInDoubtPutsNothingRight`.
