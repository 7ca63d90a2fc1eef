# One large backfill made a period impossible to export

**Found by** the tester of connectors, a model.

**How it showed.** After 400,000 logins of one tenant were backfilled into one hour, `export --period` and `sink postgres` failed for good with "too many adjustments", and `usage` answered 400.

**Cause.** A read fetched all its adjustments in one reply of at most 24 MiB, and held them. One tenant in one window cannot be asked for in parts.

**Fix.** `AdjustmentSpan` reads them in pages of 2 MiB, all as of one position. `SpanAdjustments` passes them through the read's sorter, which spills to files. A restated maximum, minimum or latest
amount depends on order, so a first pass notes those rows, and only they are held.

**Cost.** A read with over 2 MiB of adjustments fetches them twice, and waits its turn among the large reads. The limit of 24 MiB now counts only the names of such restated rows.

**Test.** `AdjustedSumQueryTest.oneWindowsAdjustmentsMayBeAnyNumberOfPages` and `BackfillerTest.aSpansPagesHoldEachBlockOnce`.
