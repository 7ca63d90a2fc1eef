# `period_totals` added up another period under another DateStyle

**Found by** a tester of connectors, a model.

**How it showed.** It gave 23 for 1,020 in Asia/Kolkata.

**Cause.** It wrote its bounds into a query as text, and `IST` read back as Israel's time.

**Fix.** It writes them as numbers.

**Cost.** Format 8 of the schema.

**Test.** `PeriodTotalsTest.theSessionsStyleOfDatesDoesNotMoveThePeriod`.
