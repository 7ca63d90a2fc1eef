# A mend outlived its log, and invoices waited

**Seen.** In two full runs of CI on an idle machine: `ChaosTest.aNodeThatStuttersGivesWay` at 08596fea, and `workGoesOnWhileOneLinkIsCut` at 58545adb. Each broke RECOVERY, and no total was wrong.
Nodes kept saying that they could not restate `6s/10:08:18`, since "log 0 is kept only from 10:08:20". Invoices waited without end. The runs keep 15 s of log, and begin with a patch that adds a level.

**Cause.** In both records, a start from the seconds of that patch was backfilled one to three seconds after its window had sealed, just as the log was let go. Two faults then met, and both are in 0.6.

1. `LogForMending` stopped asking the ledger once the patch's windows had sealed. So the order that a later backfill brought held no log, and the search could lose its log half way.
2. A search for a backfilled start may do without the log, but one for a start that came in time may not. `MissedChanges` told them apart by whether the order had failed before. So after *any* failed try, a backfill's order passed for the other kind, and could never end.

The second needs no short log. A timeout during the search for a backfill that came a week later would do, and every later invoice of that bucket would wait for an operator.

**Fix.** From cluster version 3, an order says whether a backfill brought it (`Order.byBackfill`). And a node goes on asking for orders until the retention has passed the patch, so a search that has begun keeps its log.
A node still learns of an order up to a second late. The backfill's rows then stand, as they do once the log is gone.

**Wrong guesses.** The guard, since the log began exactly at a guarded ramp's start: the second case had no such edge. Then the first fault alone: but a search whose log is gone at its *first* try ends well, so something had to remember the failure.

**Test.** `UnsureLevelsTest.aSearchThatIsHeldUpKeepsTheLogThatItsBackfillFound` and `norDoesItIfItsSearchHasFailedOnce`, in the simulator. Each waited without end before the fix. The `chaos` cases are unchanged.
