# The guard overwrote a patch that came after its plan

**Found by** a tester of release 0.5, a model.

**How it showed.** A large window differed after the plan had completed. The guard put the base's build over a later patch, and a meter that was free to differ billed 100 for 200.

**Cause.** Whether the candidate had moved on was asked only if its ramp was already rolled back.

**Fix.** Once the plan has ended, such a guard first rolls back, and then repairs as any older guard does.

**Cost.** The repair begins one look later.

**Test.** `RecomputeRulesTest.aGuardRollsBackButLeavesAPatchThatCameAfterItsPlan`.
