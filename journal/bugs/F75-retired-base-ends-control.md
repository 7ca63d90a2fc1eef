# The base of an unfinished ramp could be retired

**Found by** the review of the code, a model.

**How it showed.** Two steps of 99.99% gave the candidate every bucket. The base was retired, and the guard's next abort ended control at every start.

**Cause.** `retire` asked only whether the version had buckets. The abort's refusal was not caught.

**Fix.** `retire` refuses the base. An abort that cannot be carried out is void. The upgrade brings a base that is already retired back, so that the
ramp can be rolled back.

**Cost.** None.

**Test.** `OlderEntriesTest`: `theBaseOfAnUnfinishedRampNoLongerRetires` and `anAbortToARetiredBaseIsVoidUntilTheUpgradeBringsTheBaseBack`.
