# A renamed schema's function read another cluster's tables

**Found by** a tester of operations, a model.

**How it showed.** It gave 5 for 700.

**Cause.** The function's search path held the schema's name as text.

**Fix.** It finds its own schema by a random mark in its text. A body in `BEGIN ATOMIC` would bind by itself, but needs PostgreSQL 14.

**Cost.** If a dump of a schema is restored beside the original, both functions refuse until one is dropped.

**Test.** `PeriodTotalsTest.aRenamedSchemaReadsItsOwnTables`.
