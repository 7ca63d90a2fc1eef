# Entries were given up after they had been billed (half open)

**Found by** a tester of the fixes to replication, a model. 0.5.0 does the same.

**How it showed.** `declare-current` gave up the end of a log, with events and backfills of a window that had sealed. `restate` then billed 0 for 100, and a resent backfill 200 for 100. Neither invoice was marked.

**Cause.** The ledger's flaw covers only unsealed windows, and the log keeps no trace of its gap.

**Fix.** No window up to the end of that flaw is computed again from the logs. A lost backfill can be for any of them.

The log has lost those identities too. So a node asks the ledger for such flaws whenever it begins to lead a log, and a late event from before the marked windows then gets `may_have_counted`. Later ones may be backfilled, since their windows are marked.

**Open.** `events` and `audit` still take the log for whole.

**Cost.** After such a loss, earlier windows cannot be corrected. In any cluster, a new leader's backfills get `unknown` until the ledger has answered.

**Tests.** `GivenUpEntriesTest.aRestatementCannotTakeAwayWhatWasBilledAndGivenUp` and `aBackfillThatWasBilledAndGivenUpIsNotBilledAgain`.
