# `restate` printed a difference under `NEW VALUE`

**Found by** a tester of release 0.4, a model.

**How it showed.** A defined sum that was restated from 100 to 300 showed 200 in that column.

**Cause.** A row of a defined sum repeats its sum as its `value`, and an adjustment's sum is a difference. Only the other aggregates carry the whole new result.

**Fix.** The report has no value for a sum, defined or plain. `/v1/adjustments` is as it was, since readers add those values up.

**Test.** `RestateCommandTest.aDefinedSumShowsItsDifferenceAndNoNewValue`.
