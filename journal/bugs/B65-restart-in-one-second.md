# A stop and a start at one time ended a level in silence

**Found by** a tester of 0.5.0, a model.

**How it showed.** A machine restarted within a second, and its sender's times had whole seconds. It billed 8 vCPU-seconds for 80, and nothing said so.

**Cause.** Of events at one time the smallest wins. Their order is unknown, so that rule stays.

**Fix.** A read of levels names the tenant, key and time: in `usage`, in the node's log, and for an hour in `status`. An event within the next second settles it.

**Cost.** A row keeps only its smallest amount and its count. So two stops at one time are named too, and two resizes with the same dimensions are not.

**Test.** `UnsureLevelsTest.aStopAndAStartAtOneTimeAreNamedUntilAnEventJustAfterSettlesThem`.
