# Events that no `where` took left no trace

**Found by** a reviewer of 0.6.0, a model.

**How it showed.** Egress had one definition for each of two regions, and a third region began to report. Its 30 events were accepted, and then appeared in no row, list or warning.

**Cause.** A type with definitions is metered only by those, and the stock job said nothing when none applied.

**Fix.** The stock job tells its worker, which sends the node one example of each type a second. `status` warns for a day, and the node's log keeps one a minute. That holds for backfills and restatements too. `"otherwise": "ignore"`, which only a level could have, now marks any filter as meant. Control refuses it before cluster version 3, since a worker of 0.6 could not load it.

| Option | Why not |
| --- | --- |
| A row such as `egress (unmatched)` | It would be exact and would last, and was my first choice. But a program that prices every row would meet a new meter in each invoice with a deliberate filter. A ramp that changes a `where` would trip its guard on a row that `--expect-diff` does not name, and an audit of older windows would differ. |
| Such rows, kept out of `totals` | Every reader of rows, the guard and the sink would need the exception. |
| Refusing the event at ingest | Only a job's version knows its definitions, and the owner of a window can change by a recompute. |
| A count in the warning | Guards, shadows and replays run the same event again, so it would be wrong. `restate --dry-run` gives the exact one. |

**Cost.** One look-up in a set for each unmatched event. No row changes. A cluster with a deliberate filter has a warning until its definitions say `otherwise`. A restart of the node forgets the warning until the next such event.

**Test.** `UnmatchedTest` in `core`, and `UnmatchedEventsTest` in `server` and in `system-tests`.
