# A guarded ramp ended a level that a patch had given its base

**Found by** a tester of 0.5.0, a model.

**How it showed.** `patch` added a level to the base during a plan. The plan went on to 100%, and a running machine billed 0 for 64.

**Cause.** Only the start of a ramp checked which levels it would end.

**Fix.** While a ramp is under way, its base cannot gain a level that the candidate lacks. The refusal says to patch the candidate first.

**Cost.** One more patch in that case.

**Test.** `EndingLevelsTest.theBaseOfARampGetsNoLevelThatItsCandidateLacks`.
