# After a large restatement of a peak, no invoice could be exported

**Found by** a tester of release 0.5, a model.

**How it showed.** One tenant's 26,000 `max` rows of 1,000 bytes were restated. From then on `export` failed for all tenants, and that tenant's `usage` got 400.

**Cause.** A restated `max`, `min` or `latest` replaces, so it must meet its window's row and later adjustments in order. Readers did that in tables on the heap, and refused past 24 MiB. The writer had no such limit.

**Fix.** `AdjustedRows` puts such rows into a sorter that spills to files, keyed by window, series and order of arrival, and merges them as they come out. The limit is gone.

**Cost.** In a window with any replaced row, all the selected rows of those aggregates are sorted twice.

**Test.** `AdjustedSumQueryTest.anyNumberOfRestatedRowsMergeInOrderWithinTheirOwnWindows`.
