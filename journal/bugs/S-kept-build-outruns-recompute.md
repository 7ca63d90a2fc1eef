# A backfill kept a level's row that a recompute had taken from its window

**Found by** seed 8699 of the simulator.

**How it showed.** A guard rolled back a version with a level, and recomputed its windows. An invoice for one of them still counted a backfilled change of that level.

**Cause.** [A replaced build computes the levels that its successor lacks](levels-patched-away.md). The step was planned during the recompute, when the window still had the level, and recorded just after it.
A recompute mends only the backfills that are recorded by its end. The fence stops later ones from an old build, but not from a kept one.

**Fix.** Such a step waits until the recompute has ended. Its bucket is held, as where a job fails, so other buckets go on.

**Cost.** Those tenants' backfills, and so their invoices, wait for the recompute.

**Test.** `BackfillerTest.aBackfillWaitsForTheRecomputeThatTakesItsWindowsLevel`.
