# One meter name with two aggregates gave two invoice rows

**Found by** a tester of release 0.5, a model.

**How it showed.** `a` was a sum of one type and a peak of another, and `export` had two rows for one tenant and meter.

**Cause.** A repeated name was checked only within a type.

**Fix.** `MeterSlips` refuses it in a new build, unless the definition says `verbatim`. A jar, or two versions within one period, can still give both rows, each with its right number.

**Test.** `BuildOptionsTest.aSlipThatWouldBillNothingOrTwoRowsIsRefusedInANewBuildOnly`.
