# `confirm-levels` ended a doubt that no refusal had named

**Found by** a tester of 0.5.0, a model.

**How it showed.** The operator resent the keys that the refusal asked for, and confirmed. An older doubt ended too, and a stopped machine billed 520 for 8.

**Cause.** A refusal described one doubt, and a confirmation ends all earlier ones.

**Fix.** Every open doubt gives the same advice, from the earliest start to the latest end. A time inside an open doubt is refused, and so is one that was confirmed before that doubt arose. The step names the flaws that it was checked on, and is void if another has come.

**Cost.** A new field in that step, from cluster version 2 on.

**Test.** `LevelHistoryTest.theAdviceOfEachDoubtCoversAllThatOneConfirmationWouldEnd` and `LevelsInDoubtTest`.
