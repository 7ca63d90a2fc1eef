# A short query inside a long missed span got no rows

**Found by** a model that read the view's source.

**How it showed.** With a year of minutes in `missed`, a query of `adjusted_totals` for one hour of them gave no rows and no error, as if nothing had been used.

**Cause.** [The view refuses](N-view-invoices-missed-windows.md) through a row for each missed window, and it made only 1,000 for a span. A query could fall between two.

**First fix.** It also made one for every window of the span's last 1,000 days, up to a million. Further back, a query could still fall between two.

**Cost.** A view cannot see a query's bounds, so every query of that size makes all those rows. On PostgreSQL 15, with empty tables, on a busy machine, three runs each:

| Span | Windows that stand for it | ms for a query outside it |
| --- | --- | --- |
| A year of minutes | 1,000, as before | 2 to 3 |
| | 25,000, which catch an hour but not a minute | 5 to 7 |
| | all, by `generate_series` in `FROM` | 70 to 111 |
| | **all, by `generate_series` in the select list** | 30 to 33 |
| Minutes since 1970 | **a million** | 84 to 88 |
| Hours since 1970 | **24,000** | 3 to 5 |

Queries of other sizes pay nothing. An indexed table of missed windows would spare the rest, but the sink would have to keep up to a million rows for each span; it was not built.

**Second fix.** It makes one for every window since 1970. A span of over 50 million, which only windows under a minute can have, fails every query of its size, and the hint names `--window`, which shortens it.
By the figures above, minutes since 1970 then cost about 3 s a query; that was not timed. Only a restore from a file of 0.3, or from `backup --allow-incomplete`, makes such a span.

**Test.** `PostgresExpiryTest`, which failed before each fix.
