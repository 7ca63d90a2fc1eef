# Open: a nested line is billed if its event is cut just after it

**Found by** a tester of later fixes, a model.

**How it showed.** Over HTTP, 1,010 was billed for 10.

**Cause.** `BatchReader.closesValue` goes by the comma or bracket that follows.

**Fix.** None yet, and none was tried. The lead is to refuse an indented line after a broken one that awaits a value.

**Test.** `CloudEventsTest.theLastLineOfAnEventThatWasCutIsNotAnEvent`, which is expected to fail.
