# The view was short for windows that expired before the sink's first pass

**Found by** a tester, a model.

**How it showed.** A sink was started after minutes had expired. A sum over `adjusted_totals` left them out, and only `missed` said so.

**Cause.** The first pass listed all that had expired as one span from `-infinity`. Every schema has that span, even for a cluster of a minute's age, so [the view passed over it](N-view-invoices-missed-windows.md).

**Fix.** The span begins with the first window that can have had rows: `lateness` before the founding of the oldest cluster in the history. A young cluster then has none, and any other is refused like the rest. The sink gives an older schema's span that start too.
Backfills from before the founding now show in the view, since their windows are known to be empty.

**Cost.** In a schema that really lacks such windows, a query of that size needs a start. A history that goes back to a backup of 0.3 has no founding time, so its span begins in 1970.

**Test.** `PostgresExpiryTest`.
