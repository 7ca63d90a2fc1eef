# A step landed after a rollback that was refused

**Found by** a tester of the core, a model.

**How it showed.** A cluster had finished one ramp and retired its base. The next ramp's first step waited in a frozen node. `rollback` was refused, since the last ramp's base was retired. The step then landed, and 1 sealed as 1,000.

**Cause.** [K6's fix](K6-step-lands-after-rollback.md) let a refused rollback overtake earlier commands only if there had never been a ramp.

**Fix.** Every `rollback` and `ramp pause` that control decides overtakes the earlier commands about versions and ramps, even if it is refused.

A first try applied that to every entry since the upgrade. A tester of the fix, a model, replayed a log from before it: the revision moved on, and the next confirmed command was dropped. So each entry now says which rule it follows.

**Cost.** A command that races with a refused one may get 409, and must be run again.

**Test.** `PrecedenceTest.aStepDoesNotLandAfterAStopThatWasRefusedBecauseOfAnEarlierRamp`, and `OlderEntriesTest.anOlderRefusedPauseLeavesTheRevisionThatTheNextEntryNames`.
