# `sink postgres --once` left values null when the first node was cut off

Found by the tester of connectors, a model.

**How it showed.** Backfilled `latest` and `distinct` values of a sealed window stayed null, after exit 0.

**Cause.** The sink skipped windows that were not due to seal by the log time in `status`, which a cut-off node gives from its own
old copy.

**Fix.** With `--once` it asks for every unmerged window, and the ledger says which are unsealed. A following sink still uses the
time to save calls, since it asks again later.

**Cost.** One call for each unsealed window with such backfills.

**Test.** `PostgresSinkTest.backfilledLatestAndDistinctValuesAreThoseOfTheExport`, whose last run gets an old status.
