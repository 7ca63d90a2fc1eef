# One zone's clocks, three of nine, moved log time

**Found by** a tester of the core, a model.

**How it showed.** The first zone's clocks were slewed 30 s ahead. Log time followed, and present events were `too_late`.

**Cause.** Only five nodes voted: control's three and the first two others. One zone could have three of them.

**Fix.** Every member votes (`Timekeepers`). A silent one is awaited for a minute, so a new leader that hears one zone first does not follow it.

**Cost.** Each vote sorts all members' clocks.

**Test.** `LogTimeTest.noThreeMachinesOfNineMoveLogTimeEvenIfANewLeaderHearsThemFirst`.
