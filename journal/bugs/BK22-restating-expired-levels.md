# A restatement over expired windows left later levels short

**Found by** seed 9723 of the simulator, at 0.5.0. A model had noted the case before.

**How it showed.** A span was restated with a build that has levels. Its first window had expired, so what began there billed nothing later.

**Cause.** A restatement passes over expired windows.

**Fix.** It is refused, and names the time from which it can be run.

**Cost.** What was running at that time must be sent again.

**Test.** `RestatedLevelsTest.aRestatementThatSetsLevelsIsRefusedASpanWhoseFirstWindowsHaveExpired`.
