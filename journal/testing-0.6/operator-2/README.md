# The operator's tools, third round (9a1920d6)

Found by a model, on unchanged nodes. Causes come from reading the code. Run a script from the root of a built checkout, with `$PORT` set, and `$OLD5` a built checkout of 0.5.0.
The scripts need rig.py, kit.py and fleet.py beside them.

## 1. L, W: the `backup` command of 0.5.0 is not refused, and writes a file that lacks what 0.6.0 added

- **What happens:** a cluster is at version 2, and a machine still has the old command, as one with a nightly backup may. It exits 0.
  - (a) A patch had added a level to a stuck version. A sealed invoice of 2,000 level-seconds reads **0** after `restore --nothing-lost`, unmarked.
  - (b) Its `--close` is not recorded, so this release's `reopen` writes no `.used`, and `--nothing-lost` passes: **1 for 1,001**.
- **Promise:** P22, P35, P84, P89, P112; CHANGELOG, "Planned moves".
- **Cause:** the fixes added `LevelMeters.backlogFromS`, `LedgerOrder.waiver`, `Era.archivedThroughS` and `restoredAtS`, and `LastBackups`, but `BackupFormat.FORMAT` stayed 4. So `BackupRoutes.windows` lets the old command through, which drops the fields that it does not know.
- **Fix:** ask for a newer format from cluster version 2 on.
- **Scripts:** `old_backup_drops_levels.py`: `expected: {... 'lx': 2000 ...}; got: {... 'lx': 0 ...}`. `old_command_closes_unmarked.py`: `expected: {'m': 1001}; got: {'m': 1}`.
- **Kin:** with `--before-finalize`, this release's command closes at version 1, and `reopen` comes after `upgrade finalize`. It gives 1 for 1,001 too. journal/last-backup-is-used-once.md admits that version 1 keeps no path, but `reopen --help` says that it writes the mark.
  `reopen` could ask for `--backup-deleted` whenever a cluster that has been open is closed, and knows no path.

## 2. W: a restore from an archive moves every patch of levels back to the start of the open large window

- **Promise:** P34, P35, P39, P63, P83; docs/corrections.md, rule 1. `restore` gives no warning, and no invoice waits.
- **(a) A stopped machine bills for ever.** `patch --recompute` adds a level, long after the lateness of the large window before. A start that is then backfilled into that window's last `lateness` bills nothing, and the machine has stopped anyway.
  After a restore it counts as a late start before the patch, and bills in every later window: **4,200 for 0**, and on. `status` names the key once it has been read. It is the known late start, but the lost cluster had it right.
  `restore_revives_stopped_level.py`: `expected: [{}, {}]; got: [{'lx': 4200}, {'lx': 400}]`.
- **(b) Backfilled stops and starts are dropped.** A candidate bills a level in small windows that seal, and `rollback --recompute` takes the level from it. After a restore, backfills into those windows are `adjusted`, and do not reach the level: **1,000 for 107**. Only spans of small windows are wrong.
  `restore_drops_backfilled_stop.py`: `expected: {'lv': 107, 'lx': 107}; got: {'lv': 107, 'lx': 1000}`.
- **Cause:** `RelivedControl.relived(LevelMeters, …)` lowers `fromS` to `relivedFromS`. For (a), `OwnersLevels.beforePatches` takes that for the patch's time. For (b), `BackfillStep.levelsLeft` asks the new cluster's `DefinedLevels`, while readers ask the era that sealed the window.
- **Lead:** keep each patch's true time and the `REPLACE` orders' effect on levels, and give only the unsealed windows the newest build's levels, as a recompute does.

## 3. W: a restore from an archive takes the guard from windows that had sealed before `waive`

- **What happens:** a step of a guarded plan lasts longer than a large window, as with `--over 8h` and hours. It is waived. After a restore, the candidate bills a backfill into an earlier, sealed window of that step unchecked: **1,000 for 1**.
- **Promise:** P65, P83; docs/ramps.md, "Sealed windows keep their guard". B40's file says only that a restore keeps it for an epoch whose windows had all sealed.
- **Cause:** `RelivedControl.relived` drops `WAIVE` orders, and takes the guard from a whole epoch if its last window lost it.
- **Lead:** carry the order, with `wholeGuards` renumbered.
- **Script:** `restore_unguards_sealed_windows.py`: `expected: {'m': 1}; got: {'m': 1000}`.

## 4. W: a restore from an archive forgets renewed identities

- **What happens:** a retry with a later time is a `duplicate`, which renews its identity. About 20 s into a `--remember` of 30 s, after a restore, the same retry is backfilled, and counts: **200 for 100**.
- **Promise:** P10, P64; CHANGELOG, "Each such duplicate renews its identity for `--remember`". The bug's file and leads.md admit it. The README does not, and it had not been run.
- **Cause:** `LogArchiver.take` stores nothing of `Batch.renewed`, and `RestorePoint.forgottenThroughS` does not allow for it.
- **Lead:** archive renewals as an `Arrival`.
- **Script:** `restore_forgets_renewal.py`: `expected: {'m': 100}; got: {'m': 200}`.

## 5. W: a plain patch of a closed cluster is repriced by a restore, and no invoice waits

- **What happens:** a patch comes while `backup --close` waits for the open large window, and `reopen` calls the move off. After a loss in that window and a restore from the archive, it seals at **700 for 100**, with no warning.
- **Promise:** docs/disasters.md, "invoices wait for `restate` or its `--abandon`".
- **Cause:** `PatchedWindows.orders` passes over the fences of all closed epochs. Only those from before the first opening are harmless.
- **Lead:** `dropWhile(Epoch::closed)`.
- **Script:** `patch_while_closed_reprices.py`: `expected: 100, or it waits; got: {'m': 700}`.

## 6. L: a restore from an archive counts two waiting backfills with one id once

- **What happens:** a backfill waits for a patch. Its id is used again after `--remember`, in another backfill. Both are `adjusted`. After a restore and the patch, the invoice is sealed at **1 for 1,001**, with no warning. It was a lead in leads.md.
- **Promise:** P1, P63, P83.
- **Cause:** `Reliving.sendBackfills` sends all at the archive's last tick, where `TickIdentities` takes the second for a resend.
- **Lead:** tell a waiting backfill by its identity and its first tick.
- **Script:** `restore_merges_waiting_backfills.py`: `expected: {'m': 1001}; got: {'m': 1}`.

## 7. W: a build that is caught after a restore from an archive leaves the lost cluster's windows unmarked

- **What happens:** the very build comes back, and is caught. Its short window from before the loss stays fit for an invoice: **1 for 1,001**. It was a lead in leads.md, and the README names only moves.
- **Promise:** P44, P69.
- **Cause:** `LedgerState.noteDoubt` begins at `progress.firstTickS()`. A window that was due to seal after that tick is marked.
- **Lead:** go back through the eras that came by an archive.
- **Script:** `caught_after_restore_marks_nothing.py`: `expected: 410; got: {'m': 1}`.

## 8. W: a cluster that is lost during a plain patch is repriced, and no invoice waits

- **What happens:** the newest cut has the new build, and not yet its fence. The whole open large window seals at **700 for 100**, with no warning. It takes a loss in those few seconds, which the script picks by reading the cuts.
- **Promise:** as in 5.
- **Cause:** `RelivedControl.of` takes builds from the jobs, and `PatchedWindows.orders` looks only at fences.
- **Lead:** treat a build that is newer than its version's last fence as fenced at `throughS`.
- **Script:** `loss_just_after_patch_reprices.py`: `expected: 100, or it waits; got: {'m': 700}`.

## 9. S, small: `token revoke` with the token in place of its name stores that token in clear

- It is rightly refused, so the token stays valid. But the refusal, "no token is named sy_…", is kept in control's log on three disks. Breaks P141.
- **Cause:** `ClusterRules.revokeToken` quotes the name, and `Rules` remembers the outcome. **Lead:** refuse a name that looks like a token before control sees it.
- **Script:** `check_certificates_and_secrets.py`: `ingest in /d0/logs/control/log/…`.

## Runs

Each script of 1 to 8 showed its bug twice at 9a1920d6, and its `--control` passed once. Find 9 showed once, and its control passed once. None was run on nodes of 0.5.0 alone.
At e4f11eed, the scripts of 1 to 8 each showed once more.

## What held

- `check_operator_storm.py` has two operators give random commands under load. It checks sums, a distinct meter and a level against a model, and that sealed invoices outlast each phase. Each of these passed once, with some thousands of events at most. Many of the random commands were refused.

  | Seed and phases |
  | --- |
  | `1 play twin play archive play twin` |
  | `2 old play upgrade play finalize play twin --long` |
  | `3 crash crash --long` (`restore` and nodes killed half way) |
  | `4 old play archive upgrade finalize archive move play archive` |
  | `5 old play upgrade play back upgrade straggler leaders grow archive` |
  | `6 play archive heal play archive heal --picky --ramped` |
  | `7 play twin play twin --three --ramped` |
  | `8 expire trim rearchive archive play backup play archive move` |
  | `9 old quiet-upgrade straggler leaders replace leaders --ramped` (a node misses `finalize`, and returns as 0.5.0) |
  | `10 old new grow busy-finalize crash --ramped` |
  | `11 old play new replace busy-finalize heal move --picky --ramped` |

- `check_certificates_and_secrets.py`: renewals under load, with an archive on MinIO that was down for a while. Every event counted once. Apart from find 9, no token, peer secret, node key or store's key was in a log, data folder, backup or the archive, whose gzip streams were unpacked. `--set` values are in the archive.
- `check_jumped_restore.py`: gaps in adjustments' positions passed through a second backup, an archive and a move.
- Earlier testers' `check_conversion_short_of_disk.py` (0.4), `check_life_after_upgrade.py 3` and `check_killed_in_a_correction.py recompute` passed. In the first, a passing lack of disk still cut `--remember` to a minute, with a warning.
- `check_whole_upgrade.py 1 2` exits 1 for known causes: 0.2's late events gain `may_have_counted`, and it gives no `confirm-restore`.
- `emptied_replica_frees_no_room.py` still shows its known stall. Given room, the replica answers rightly.

## Leads

- By reading: the `restore` command of 0.5.0 neither reads nor writes `.used`, and is not refused for a file.
- By reading: a restore drops `REPLACE` orders, so 2 (b) may reach a large window that had its level only by a recompute.
- Not run: a restore with less parking room; the tolerance that backfills had used before a restore; a store that loses its newest objects; a cold `cluster` object; S3 over TLS or a proxy; a backup of this release restored into 0.5.0; `reopen` after an heir has restored the file; `confirm-levels` during other commands.
