# One backfill into a large `distinct` row ended the sink

Found by the tester of clients and connectors, a model.

**How it showed.** After one backfill into a row of two million members, a sink with 256 MiB of heap ran out of memory at every start, and the view's value was null.

**Cause.** `MergedValues` merged the cluster's whole reply in memory. The fix of K21 had reached only `export`.

**Fix.** It names its room with `most_bytes`, asks for fewer tenants if the rows do not fit, and merges a single tenant's with `SumOnDisk`.

**Cost.** For such a tenant, the sink needs room in the temporary folder.

**Test.** `PostgresSinkTest.aBackfilledDistinctRowThatDoesNotFitTheHeapIsMerged`.
