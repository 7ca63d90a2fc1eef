# One fast clock moved log time once the other machines rebooted

**Found by** a tester of clocks, a model.

**How it showed.** One machine of three gained 30 s, in its wall clock and its uptime. The others rebooted, log time leapt 28 s ahead, a future window sealed, and present events were `too_late`.

**Cause.** Control assumed that a witness is never ahead, so a lone one outvoted two right clocks. The simulator's wrong clocks only step, and leave uptime right, so it could not see this.

**Fix.** Whatever calls for a step forward, it ends at the time that most members have reached. See [the decision](../one-wrong-clock-or-file.md).

**Cost.** With half of the members or more down, a gap is crossed up to a minute later.

**Left.** With only two nodes up, a leader that gains takes log time along: nothing tells which of the two is right.

**Test.** `LogTimeTest.oneMachineThatHasGainedMovesNothingWhenTheOthersReboot` and `aNewLeaderThatHasGainedSinceTheLastTickMovesNothing`.
