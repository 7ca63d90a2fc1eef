# Backfills, guards, `waive`, `restate` and `audit`: a test of the fixes

Run on main as of "Make restate and audit do what they report". Scripts run from the root of a built checkout.

## Finds

### 1. `audit --tenant` always says "0 differences" (W; new with B51's fix; fixed)
- Promise: an audit shows how another version's rows differ.
- Cause: `Audits.rowsOf` used `Bytes.equals`, which compares arrays by identity. The test that covers it, `OperatorCommandsTest`, is tagged `long`.
- `audit_of_a_tenant_compares_nothing.py`: `expected: 1; got: 0`. B51's own script failed too.
- Fixed by "Pick an audited tenant's rows by its name".

### 2. A backfill gets a tolerance, or bounds, that its row has used already (W; new with B39's fix; open)
- Promise: P57, P65, and "A row's backfills together may differ by that share of its adjusted total".
- Under 10%, a candidate gives 9% off and bills cached events at 0. The invoice is 9,100 where the base has 11,000 (17% off), and the ramp goes on.
- Cause: `GuardedRows.onTopOf` takes the owner's total plus `Leeway` for the base's. `Leeway` lacks the difference of the window's own events (tenant `early`), and of backfills that passed alone (`leewayUsed`; tenant `late`).
- Lead: keep each differing row's difference at the seal, and add every backfill's. Cheaper: judge a backfill alone where the meter has bounds, since those are set to be used. Judging all alone brings B39 back.
- `backfill_gets_tolerance_twice.py [--bounds]`: `expected: {'early': 10100, 'late': 10100}; got: {'early': 9100, 'late': 9100}` in both forms. The control holds, and so does 0.5.0 (run with the tolerance).

### 3. B40 by another road: `waive` beside any stuck version (W; fixed)
- Promise: P65, and "Sealed windows keep their guard".
- Cause: `RecomputeRules.waiveGuards` took the lowest sealed tick of all versions, also of one that shares no window with the candidate.
- `waive_beside_stuck_version.py`: `expected: {'m': 1100}; got: {'m': 2100}`.
- "Keep sealed windows' guards beside another stuck version" asks only the candidate and its bases. By reading, it still shows if the stuck version is the base of an earlier ramp of the same candidate.

### 4. A plain patch after a recompute reprices earlier backfills (W; also in 0.5.0; open)
- Promise: P66; only `--recompute` bills earlier events again.
- Cause: `Recompute.mender` and `Mender.buildOf` take the version's build at the seal, not the recompute's. By default that gap is up to 75 minutes.
- Lead: keep the recompute's build, as `KeepBuild` does for a restatement, and mend with it.
- `plain_patch_reprices_backfills.py`: `expected: {'m': 2200}; got: {'m': 5200}` on both releases. The control holds.

### 5. `restate --abandon --tenant b` ends a restatement of all tenants (O; K71 by another road; open)
`RevisionBook.overrule` drops the whole draft, and only `Restatement.run` has `requireNoWiderRival`. The first command exits 3, so nothing is silent. Seen once, in `check_restate_pairs.py`.

## What held
- The scripts of B46, B48, B50, B76 and B77.
- `check_many_backfills.py`: 300 backfills from 12 senders, spread 4, two shards, a kill. Rows ended at 18,700 to 18,750 for the base's 20,000, and the ramp rolled back.
- `check_late_shadow.py` (K61): a bad candidate stops in shadow, a good one completes through a kill, and both old versions retire.
- `check_waive_after_replace.py` (K27, B42), two shards: a waiver at once left all as it was, one after 0.5 s left the windows incomplete (410), and later ones were refused. `restate` put all right. The run expected 409 for incomplete; the script is corrected, and was not run again.
- `check_restate_pairs.py`: six pairs of commands, with the ledger's leader killed between.
- `check_mixed_releases.py`: backfills, `retire`, `restate` and `audit` (its exit only) during an upgrade from 0.5.0.

## Changed tests (by reading)
| Test | Verdict |
| --- | --- |
| GuardingTest | Right, and stricter for the hour. Its filter now leaves out the small window's adjustment. |
| PrecedenceTest | Stricter: it adds a rollback, and demands the first answer and no second effect. |
| RecomputeRulesTest | Stricter: the assertion of K78 is back. |
| LedgerHistoryTest | As strict: the assertion is the same. |
| ConfirmedBackfillTest | As strict: only the source of `log_time` changed, as K24's 503 needs. |
| Rig (control) | Right: its comparisons obey the tolerance, as the ledger's do. |

`OneBuildBills.guarded` has the formula of find 2, so the simulator cannot catch that.

## Leads (not run)
- A `max`, `min` or `latest` row keeps no leeway, so each backfill can move it by the whole tolerance again.
- Once a shadow compares late events, traffic in time also waits a whole `lateness` for the first step.
- `restate --later-backfills --tenant` should act as in find 5.
- Not tried: K24 with log time stopped, K26, K72, B93, and the old scripts of B37 to B45, B47, B49 and B52 to B55.
