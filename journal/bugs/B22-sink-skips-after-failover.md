# A failover behind a pooler skipped windows for good

**Found by** a tester of connectors, a model.

**How it showed.** `period_totals` gave 1 for 1,001, after `--once` had exited 0.

**Cause.** The pooler kept the connections open, so the sink moved its position past commits that the standby lacked.

**Fix.** Every transaction checks that the server's start time is the one that the connections began with. Otherwise the sink starts over from what the database has. It also raises `synchronous_commit` from `off` to `local`.

**Cost.** A flush for each commit where that setting was off.

**Test.** `PeriodTotalsTest.aFailoverBehindAPoolerSkipsNothing`.
