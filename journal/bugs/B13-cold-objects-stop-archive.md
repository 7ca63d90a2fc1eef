# Old segments in cold storage stopped all archiving

**Found by** a tester of stores in the field, a model.

**How it showed.** With `--keep-archive`, `archived_through` stood still after a restart, though the bucket took writes.

**Cause.** The search for expired segments reads old headers, and its failure ended the write that it came before.

**Fix.** A failed search is logged, and expires nothing until the next one.

**Cost.** Cold segments do not expire.

**Test.** `LogArchiveTest.segmentsInColdStorageHoldUpNoNewOne`.
