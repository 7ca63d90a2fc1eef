# The sink never copied levels that a recompute gave to earlier windows

**Found by** a tester of connectors, a model.

**How it showed.** `period_totals` gave 80 for 156, for good.

**Cause.** The copier began at the first window with a level. A recompute moves that back, and makes no adjustment.

**Fix.** It never begins past the first unsealed large window. The first pass after an upgrade copies again the windows from before the first level was defined.

**Cost.** Those that have expired by then stay without levels.

**Test.** `SinkCorrectionsTest.levelsThatARecomputeGivesToEarlierWindowsAreCopied`.
