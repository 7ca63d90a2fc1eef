# A following sink stopped PostgreSQL from freezing

**Found by** a tester of edges, a model.

**How it showed.** After 300,000 transactions of other programs, `VACUUM FREEZE` could not lower the database's age. Past `autovacuum_freeze_max_age`, autovacuum served that database alone. Near 2^31 all writes would stop.

**Cause.** The sink made its temporary tables once for each connection, with `ON COMMIT DELETE ROWS`. Only their own session can vacuum those, and emptying them does not move `relfrozenxid`.

**Fix.** Each transaction makes the table that it needs, `ON COMMIT DROP`. [A pooler](H2-sink-behind-pooler.md) needs that too. Connecting again now and then would have ended only this bug.

**A trap.** `CREATE TABLE AS SELECT ... FROM totals` would now lock `totals` during the copy, in which the server has no timeout for a frozen client. So the columns are spelled out.

**Cost.** Some dead rows in the catalogs for each window that is copied, which autovacuum clears. An idle pass makes no table.

**Test.** `PostgresSinkTest.aFollowingSinkKeepsNoTemporaryTable`.
