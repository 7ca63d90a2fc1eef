# With many logs on a node, the worker ran out of memory at every start

**Found by** the tester of the core, a model.

**How it showed.** With 48 logs, distinct meters and one node down, the stock job's worker died, replayed the same events and died again. No window turned final.

**Cause.** Each run could hold a 15th of the heap in rows, and 8 MiB of entries, however many runs there were.

**Fix.** `RowBudget` counts what all runs hold, and lets one pass its even share only while there is room. The runs of a worker also share 48 MiB of entries, with at least 256 KiB each.

**Cost.** With over six runs a worker gets smaller batches. It reports credit more often, and adds up its rows' size after each entry.

**Test.** `RowBudgetTest`.
