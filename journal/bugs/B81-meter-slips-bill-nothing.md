# A trailing space in a meter's field billed 0

**Found by** a tester of release 0.5, a model.

**How it showed.** `"value": "bytes "` was taken, and three events of 100 sealed with 0.

**Cause.** Only other tools' spellings of paths counted as slips.

**Fix.** `MeterSlips` also refuses outer white space in any text, a comma in a field, and an operator in a condition, unless the definition says `verbatim`. Trimming would have been a guess, since JSON allows such names. A deployed build still starts.

**Test.** `BuildOptionsTest.aSlipThatWouldBillNothingOrTwoRowsIsRefusedInANewBuildOnly`.
