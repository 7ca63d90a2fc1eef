# A meter whose field was written `$.tokens` billed nothing

**How it showed.** Other metering products take JSONPath. Here `$.tokens` was the name of a field that no event had, so every event counted in `without_value`.
And in CSV, a defined sum had an empty `value`, which the manual calls a meter's result.

**Fix.** A new build of the stock job is refused if a `value` or `by` begins as a path of JSONPath or jq, and the message gives the right spelling. The check is in `CommandCheck`, before the log, and not in the job:
a build that is already deployed must still start, and compute what it did. For the same reason the path is not simply followed.
CSV repeats a sum in `value`. It does so for every sum, since a row does not tell whether its meter has a definition.

**The first fix left `data.tokens`,** which is the right name where `data` has a member `data`. But the manual itself calls the amount `data.value`, so it is the likeliest slip of all. It is now refused too,
as are `/tokens` and `items[0]`, and `"verbatim": true` is the way on for a field that has such a name. To fall back on `tokens` when `data.tokens` is missing would change what deployed builds compute.

**Tests.** `BuildOptionsTest`, `FilesAndTablesTest`, `PeriodExportTest`.
