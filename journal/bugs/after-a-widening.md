# Two small faults after a tenant was spread further

**Found by** a tester of release 0.5, a model. Totals were right in both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 50 of 100 backfilled events stayed in `late`. | A refusal stays in the log that made it, and a backfill told only the logs from before a split. | It also tells those of the bucket's earlier widths. |
| A healthy, restored cluster answered `unknown` once. | A former log's first answer named an earlier cluster's key, under which it had not been asked. | The leader asks again at once. |
| The same kind, by reading | A former log that had yet to apply the widening counted as silent. | It says so, and is asked up to 100 more times, 5 ms apart. |

**Cost.** Behind a former log that lags, runs wait half a second once. After that it counts as silent, as before.

**Tests.** `RefusalsTest` and `WideLookupTest`.
