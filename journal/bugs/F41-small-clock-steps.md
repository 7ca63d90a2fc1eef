# Many small steps of all clocks took log time ahead of real time

**Found by** the tester of the operator's tools, a model.

**How it showed.** All clocks gained 0.9 s every 2 s. Log time followed for 27 s with no warning, and sealed the present window.

**Cause.** A witness followed its node's clock whenever the two were within a second, so nothing bounded the sum of such steps.

**Fix.** A witness moves forward by a second at once, and beyond that only by 500 ppm of elapsed time. Limiting the node's own clock alone was not enough: control's
time may be 2 s ahead of every witness, and witnesses followed that too. So they now catch up with control's time freely only from over 6 s behind, or when
it rests on clocks that an operator has confirmed.

**Left.** Linux slews elapsed time together with the wall clock, so a true slew toward a wrong server cannot be seen from the machine.

**Test.** `LogTimeTest.manySmallStepsOfAllClocksAreAJumpToo`, and `clocksThatDriftFromElapsedTimeAsRealOnesDoAreFollowed` for the other side.
