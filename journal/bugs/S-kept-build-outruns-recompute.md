# A backfill kept a level's row that a recompute had taken from its window

**Found by** seed 8699 of the simulator.

**How it showed.** A guard rolled back a version with a level, and recomputed its windows. An invoice for one of them still counted a backfilled change of that level.

**Cause.** [A replaced build computes the levels that its successor lacks](levels-patched-away.md). The step was planned during the recompute, when the window still had the level, and recorded just after it.
A recompute mends only the backfills that are recorded by its end. The fence stops later ones from an old build, but not from a kept one.

**Fix.** Such a step waits until the recompute has ended. Its bucket is held, as where a job fails, so other buckets go on.

**Cost.** Those tenants' backfills, and so their invoices, wait for the recompute.

**Test.** `BackfillerTest.aBackfillWaitsForTheRecomputeThatTakesItsWindowsLevel`.

## A step from before the hold

**Found by** `--lose-cluster` seed 201 on commit 283ef7db, before any loss. Release 0.6 has it too.

**Cause.** The wait above begins only if the plan knows of the hold. This step was planned half a second before it, a worker stalled, and the recompute was over two seconds later.
The version already ran the recompute's build, since an earlier recompute had been abandoned, so no fence refused the step's other rows either.

**Fix.** In a cluster with levels, a step names the epoch that it was planned at, and the ledger refuses it once it has a later recompute. The log then plans it again. It needs the third cluster version, since it changes what replicas make of an entry.

| Not chosen | Why |
| --- | --- |
| The log looks at its epochs once more before it offers the step | The offer can be on its way for as long as a recompute takes. |
| Fence kept builds | They still bill the levels of windows that the recompute did not reach. |
| Refuse only if the recompute is of the window's owner | It needs each owner in the step, and one wasted step for each recompute is cheap. |

**Test.** `BackfillerTest.aStepThatARecomputeOvertakesOnItsWayToTheLedgerIsPlannedAgain`.
