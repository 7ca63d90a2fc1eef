# An event that never counted was called a duplicate

**How it showed.** Simulator seed 19875, at 5977fcdf: a resend got `duplicate`, and no log held the event. A sender would have dropped it.

**Cause.** A leader claimed the event's identity, and lost its lead before the batch was committed. The tenant was then [spread wider](../wider-spread.md), so the resend went to another log, which asked the former one.
That log's replica answered before a new barrier had voided the claim, and the store on disk finds claims too. The interface said that it did not, and the simulator's store in memory kept to that. So only seeds with real files could show it.

**Fix.** A replica that is not judging drops its claims before it answers. One that is judging has no open claim from before the widening, since it has applied that.

**Test.** `WideLookupTest.anEventThatADeposedLeaderOfTheFormerLogOnlyClaimedIsNoDuplicate`.

**Wrong guess.** That the identity had come from the cluster before the restore.
