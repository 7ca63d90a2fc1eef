# Revisions: one model for every correction

**A design, not built yet.** Nothing of it has been measured. The simulator's [check of invoices](simulated-invoices.md) is its test.

**The problem.** Nothing records which code speaks for a window. Backfilling, mending, restating, restoring and reading each work it out
again from the epochs, and about a third of `bugs/` is where two of them disagreed. The checker has the same trouble: `check/Recipes` can
only name a *set* of builds that may have billed a backfill.

## The model

A **cell** is one window and one bucket. The ledger's root knows two things of each.

- Its **head**: `(number, recipe, inputs, base)`, and rows. `rows = recipe(events through inputs) + base`, always.
- Its **wanted** recipe. An *order* `(id, span, buckets, recipe)` sets it, and the newest order in the ledger's log wins.

A **recipe** names immutable builds: one, or a guard's base for all meters but those of `--expect-diff`. A plain patch says "this means the
same", so it appends its build to the recipes that end in the one before. **Inputs** are a tick and a backfill cursor for each log. A **base** is
rows from a backup. Both heads and orders are kept as runs of windows and buckets. A cell with no entry has its epoch's owner, so a cluster without corrections stores nothing.

1. **A recompute, a guard's repair and a restatement only give an order.** Abandoning and `waive` withdraw one. A cell does not seal while its head is not as wanted.
2. **One reconciler** replays the logs with the wanted recipe, backfills included, and stages the rows where no reader sees them.
3. **One ledger entry swaps all heads of an order,** if it is still wanted and its inputs are the heads'. Otherwise the reconciler adds the backfills that came meanwhile, and tries again.
4. **Adjustments are output.** Before sealing, a swap is an amendment. Afterwards its difference is published, from stored rows, so that can always be finished. Nothing reads adjustments back.
5. **A backfill is billed by the head's recipe,** and names the head's number. The ledger refuses it if that has changed. A build stays while a head or an order names it.
6. **A restore builds each cell's base once,** from the adjusted rows of its smaller windows where the backup has those. An incomplete window is then an ordinary one with a flag.
7. **The ledger alone says whether a span is fit for an invoice,** in the same read as the rows: sealed, every head as wanted and published, no backfill announced, and no flag.

## What is new beside the first sketch, and why

- **All heads of an order swap at once.** Swapping each by itself keeps half-restated spans, and with them unfinished spans, lost corrections and the second look that `export` takes. The price is disk for one order's staged rows.
- **A backfill is announced to the ledger before its sender is answered,** as `(log, serial, buckets, span)`. That goes for `duplicate` too. Today every sealed read asks the logs' leaders. The simulator found that this missed
  [a log that had just split off](bugs/S-invoice-misses-new-log.md), that it trusted [a deposed leader](bugs/S-deposed-leader-vouches.md), and that a log which is down during a backup makes all its tenants' history doubtful. The price: with no ledger, a backfill gets `unknown`.
- **Orders are ordered by one log.** Recomputes reach the ledger in epochs, and restatements go there directly. That replaces runs, dates and marks.
- **Inputs are part of the swap.** Today a restatement takes further passes, and the ledger decides for each block whether a backfill has overtaken it.
- **A recompute has no second half.** It replaces a cell's backfills with its rows, so there are no stale backfills and no mender.

## The order of building

Each step lands alone, with the seeds passing and the fixtures' invoices unchanged.

| Step | Build | Delete |
| --- | --- | --- |
| 1 | Record heads beside today's machinery. The referee compares them with `check/Recipes`, which shows every case that the old rules decide otherwise. | |
| 2 | Backfills by the head, and their announcement. `check/Recipes` then gives one build. | `Restaters`, `BackfillStep.baseOf`, `BackfillBacklog`, `WaitingBackfills` |
| 3 | Orders, the reconciler and the swap, for `restate`. `--tenant` is an order with one bucket. Keep `RestateHost`, and `Recount`'s splitting into pieces. | `RestateRuns`, `RestateOrder`, `RestatedSpans`, `Unfinished`, `AdjustmentBook.isOvertaken`, the negative partitions of `AdjustmentSlice.Basis` |
| 4 | Recomputes and repairs as orders. The guard's rows are a staged result that is ready early. This is the hard step: unsealed rows lie in shards, and keep coming. | `StaleBackfills`, `Mender`, `CopiedRowsRules`, `Scope`, `LedgerOrder.Reach`, the lanes `replay` and `guard_replay` |
| 5 | Bases. Backups carry heads and orders. | `PartlyRestored`, `Tiling`, `WindowMaker`, `Era.Corrections`, `Recount.withPeaksOfParts` |
| 6 | Reads, `export` and the sink ask rule 7, and read heads' rows. | `SpanAdjustments`, `AdjustedRows`, `InvoiceCheck`, `Restating` |

Until step 6, a head's rows are still its sealed rows plus its adjustments. Stored data of 0.4 is converted once, with the old code moved to the conversion's module.

**Open.** A restatement of minutes leaves their hour as it is, so the refusal of a span that cuts a window stays. A withdrawn guard's repair leaves wrong rows, which need a flag.
Whether staging a month for all tenants fits a ledger's disk must be measured before step 3.
