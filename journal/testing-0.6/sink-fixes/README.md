# The fixes of the PostgreSQL sink and the invoice standing, at e7927f6d

The scripts need rig.py and moves.py beside them. Finds 1 to 3 showed twice each, and their controls passed. e0b2e811 fixes them.

## 1. A takeover ends the refusals of a lost cluster's unfinished windows

- Class: W, for good. Older: 0.5.0 is short before the restore too. It is B29 and K34 by another road.
- A window seals after the last backup. The cluster is lost while a backfill into it is unfinished, or (`--uncopied`) while the sink has the window but not its adjustments. `period_totals` refuses until the restored cluster takes the schema, and then answers.
- Promise: P133, P135.
- Cause: `Schema` clears `whole_before` and `Coverage.show` replaces `awaited`, but `Inheritance.keepsCopy` keeps the window.
- Fix: list such windows as `was_uncorrected`.
- Script: takeover_ends_refusals.py, once each way: `expected: 1001 or a refusal; got: {'m': 1}`.

## 2. After a failover behind a pooler, the sink deletes windows that it was told to keep

- Class: L, where the cluster has expired them by the time somebody notices. Regression: 0.5.0 exits 1 there. By reading, 0.5.0 has the bug without a pooler.
- Promise: P134; "works behind a transaction pooler, and through failovers".
- Cause: `Sql.Server` now makes the sink connect again, and `PostgresSink.open` then takes the standby's older `--window`.
- Fix: exit if the schema's choice is not the sink's own.
- Script: failover_undoes_window.py: `expected: 7, or a sink that exits; got: ERROR: the period needs windows of 2 s that the sink has deleted`.

## 3. One stuck window makes `period_totals` refuse every later period

- Class: O, a false refusal of all tenants. Regression: 0.5.0 gives 7. `export` and the standing call the period fit, and `sink --once` exits 0.
- Promise: P133.
- Cause: `Coverage.show` has the one mark `whole_before`.
- Fix: store the later sealed spans too.
- Script: stuck_window_stops_later_invoices.py: `expected: {'m': 7}; got: ERROR: ... not sealed, or not wholly copied`.

## 4. After a restore from an archive under late traffic, exact windows stay `superseded`

- Class: O, open. The manual has the way on: delete the rows. An operator who bills them instead bills twice.
- After a full resend the cluster was exact, but its last 5 to 7 windows stayed set aside, so each period over them failed. In one run, 4 adjustments and 15 values of levels stayed too.
- Cause, by reading: `Superseded.FORGET_WINDOW` compares an unsealed copy with the new `totals` alone, without backfills, and `Inheritance.archivedThrough` uses `Era.timeS`, not `archivedThroughS`.
- Seen in the output of fuzz_archive_restores.py, which accepts those refusals. It has no control, and was not run on 0.5.0.

## What held

- fuzz_archive_restores.py `1`: sum, max, latest, distinct and level, late events and backfills, and two restores from archives in a row. No wrong answer in 219, and all were right once `superseded_*` was emptied.
- The same with `2 --old` (a cluster and an archive of 0.5.0, whose sink ran on through the migration; 255 answers), and with `3` after the fixes.

## Changed tests (by reading)

- InheritanceTest: rightly changed. The old test asserted B21's deletion. Its case "far past the archive's end" is now only in the long SinkAfterLossTest, for a sealed window; an unsealed copy newer than the archive has no test there.
- PostgresSinkTest.rowsThatDifferOnlyInAggregateOrDimensionsStayApartThroughAnAmendment (long) was run and fails: 9304e831 refuses its meters.
- SinkLoginTest: stricter. The three removed cases must now log in, and three are added.
- Accountant: as strict. It passes over only the new flaw of lost windows, only with `allowIncomplete`. Nothing in it requires that flaw to be reported.
- PostgresRuleTest: as strict. Numbers are compared exactly, and the expiry step asserts more. Its failover never undoes a `--window`, so it missed find 2.
- SinkAfterLossTest, OldSchemaTest, LibpqSettingsTest, LayersTest, console-ramps.js, Postgres, PostgresSinkTest: only additions, or a method's visibility.

## Leads (not run)

- A recompute pending at the loss should act as find 1, through `awaited`.
- A 0.5.0 sink that runs on through the migration is not stopped. It and the new one spell `level_feed.source` differently, so if the first level comes then, it deletes the levels while `whole_before` stands.
- `Era.timeS` may be later than `archivedThroughS`; `FORGET_WINDOW` would then delete an unsealed copy that the archive lacks.
- The migration's `CREATE OR REPLACE` drops a `SECURITY DEFINER` that an operator gave `period_totals`, and readers lack the new functions where `EXECUTE` is revoked by default.
- B78, K44, K74 and the standing of lost spans were only read.
