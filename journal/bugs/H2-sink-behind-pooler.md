# Behind a transaction pooler, the sink failed and broke other programs

**Found by** a tester of edges, a model.

**How it showed.** With PgBouncer's `pool_mode = transaction`, the sink failed on a temporary table, could make its tables in `public`, and left a `search_path` under which other programs found none of theirs.

**Cause.** Four things lasted as long as the connection: its settings, its isolation level, [its temporary tables](H1-sink-pins-oldest-transaction.md), and the driver's named statements.

**Fix.** Each transaction begins with `SET LOCAL`, and statements have no names (`prepareThreshold=0`). Refusing a pooler was the other way, but a client cannot be sure that it is behind one.

**Not done.** `pg_temp` at the end of `search_path` would keep another program's temporary `feed` from hiding the sink's. But a user who may not use the schema would then make the sink's tables as temporary ones, with no error.

**Cost.** One more round trip for each transaction, and planning for each statement.

**Test.** `PostgresSinkTest.behindATransactionPoolerItCopiesAndLeavesNothingOnTheSharedConnection`, with a real PgBouncer.
