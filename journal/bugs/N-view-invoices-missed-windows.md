# The sink's view invoiced windows that `missed` listed

**Found by** the sink's author, a model, as a leftover; confirmed by the tester of moves, a model.

**How it showed.** After an abandoned restatement the manual's query gave 12 for usage of 11, or 22 if it had finished. `sink --once` exited 0 with a warning. Over an incomplete window the query was short, as silently.

**Fix.** `adjusted_totals` raises an error if a query reaches a window in `missed`, as `export` refuses. What it used to give is `known_totals`, the counterpart of `--allow-incomplete`.

| Option | Why not |
| --- | --- |
| Leave those rows out | A short sum is as wrong. |
| Make their sums null or NaN | `sum` skips null, and a missing window has no row to mark. |
| `sink --once` exits 3 | An incomplete span never goes, so a nightly job would fail for ever, and a following sink has no exit code. |
| A function that checks a period | The query that users have copied from the manual would stay wrong. |

The view has a second branch with a row for each missed window, whose columns call a function that raises. PostgreSQL pushes conditions on `window_s` and `window_start` into it, and tests them before the costly function.
Eleven shapes of query were tried on PostgreSQL 15, with 210,000 rows: joins on the tenant, prepared statements, `date_trunc` and subqueries all behave. The branch took 0.2 ms.

**Wrong guesses.** With one expression for both `tenant` and `meter`, the planner found that conditions on both could not hold, and dropped the branch. The exception for sealed windows was first a condition of its own, and ran after
the one on the tenant had raised. Every schema has an `expired` span from `-infinity`, so refusing that failed every query without a start.

**Left.** A period that is given only by a join is not pushed down, so such a query fails while `missed` has any span of its size. An `uncorrected` span is refused for all tenants, since SQL cannot tell a tenant's bucket.
A period that begins before the sink's past is short, and only `missed` says so.

**Tests.** `assertNoInvoice` in `PostgresSinkTest`, for each reason.
