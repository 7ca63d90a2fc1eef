# A backfill made a `latest` meter null in PostgreSQL

**Found by** testers of connectors and backups, models.

**How it showed.** Queries gave no value between 50 and 70, or for good if the window had expired.

**Cause.** The backfill and its merged value are stored apart, and nothing refused the state between.

**Fix.** `period_totals` and the view fail for such a value in a sealed window.

**Cost.** They fail for good if the window had expired: neither side then has the time of its own value.

**Test.** `PeriodTotalsTest.aBackfilledLatestValueIsNeverBlank`.
