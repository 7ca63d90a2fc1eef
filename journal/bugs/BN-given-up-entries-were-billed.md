# Entries were given up after they had been billed (half open)

**Found by** a tester of the fixes to replication, a model. 0.5.0 does the same.

**How it showed.** `declare-current` gave up the end of a log, with events and backfills of a window that had sealed. `restate` then billed 0 for 100, and a resent backfill 200 for 100. Neither invoice was marked.

**Cause.** The ledger's flaw covers only unsealed windows, and the log keeps no trace of its gap.

**Fix.** No window up to the end of that flaw is computed again from the logs. A lost backfill can be for any of them.

**Open.** The log has lost those identities, so it takes a resend with backfill for new. `events` and `audit` also take the log for whole. The log would have to record its gap, and answer `may_have_counted`. The ledger alone could only mark every later backfill of an earlier window, which would spoil sound invoices for good.

**Cost.** After such a loss, earlier windows can be corrected only by backfills.

**Test.** `GivenUpEntriesTest.aRestatementCannotTakeAwayWhatWasBilledAndGivenUp`. `aBackfillThatWasBilledAndGivenUpIsNotBilledAgain` is expected to fail.
