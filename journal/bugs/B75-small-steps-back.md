# Log time followed clocks that stepped back

**Found by** a tester of clocks, a model.

**How it showed.** All clocks lost 0.5 s, 40 times. Log time fell 20 s behind with no warning, and present events were `too_early`.

**Cause.** A witness limited only its steps forward.

**Fix.** Steps back have the same budget: a second, and then 500 ppm.

**Cost.** None.

**Test.** `LogTimeTest.manySmallStepsBackAreAJumpToo`.
