# A closed cluster went on forgetting identities

**Found by** a tester of backups, a model.

**How it showed.** With `--remember 30s`, the last backup had no identity. The new cluster refused what senders had held as `may_have_counted`: 1 for 101.

**Cause.** `LogReader` counted every tick as served, also while `backup --close` waited for the large window.

**Fix.** From cluster version 2, a closed log counts no served seconds, as in an outage. The simulator's checker has the same rule.

**Cost.** Identities keep their room while a cluster is closed. A cluster at version 1 still forgets.

**Test.** `ClosedTimeTest`.
