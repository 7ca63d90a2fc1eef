# At the limit of memory for identities, ingest stopped for 12 minutes

**Found by** the authors, on three one-core machines ([the run](../memory-limit.md)).

**How it showed.** The nodes filled in 3 minutes, and refused everything until identities expired. With a `lateness` of a day, that would be hours.

**Cause.** Every identity that `lateness` needs had to be in memory.

**Fix.** From 97% of its limit, a node moves each log's oldest volume to disk with each generation, up to 16. Those are [swept](../new-time.md) for every event, whatever the cores allow,
so ingest slows and goes on. Three nodes with room for 60,000 identities, offered 1,000 a second for 110 s, took 106,000, against 63,000 before. All were duplicates when resent with new times after a restart.
The 4 refusals there came because one generation was a quarter of the limit. The one-core machines were not run again.

**Not chosen.** Letting a trickle through a full node would have passed 1% of that load. Pacing from the start would refuse bursts that fit.

**Cost.** About 3 µs an event for each volume on disk. With 16, a node still refuses until some expire: no machine holds any rate for ever.

**Test.** `LongMemoryTest.onlySoManyVolumesLeaveMemoryAndAStartCountsTheOthersBeforeItHasLoadedThem`, `IdentityModelTest`, and on real nodes `IdentitiesOnDiskTest`.
