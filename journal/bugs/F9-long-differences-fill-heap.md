# Long dimensions in a ramp's differences ran nodes out of memory

**Found by** the tester of an event's path, a model.

**How it showed.** With 8,000 bytes of dimensions in each differing row, nodes of 256 MiB ended after about 50 windows, and again after each restart.

**Cause.** The ledger keeps 64 comparisons of guards and 64 of shadows, which could take 52 MB each. Every summary carried them all.

**Fix.** The same as for [the sharded ledger](F8-long-differences-stop-sharded-ledger.md). Each set now takes about 2 MB at most, for each shard.

**Test.** `LargeComparisonsTest.soAreAGuards`.
