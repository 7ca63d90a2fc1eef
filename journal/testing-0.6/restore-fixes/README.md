# Tests of the fixes to restores and planned moves

Found by a model, on unchanged nodes. Run a script from the root of a built checkout, with `$PORT` set.

## 1. W (caused by 19b386ac): after a restore from an archive, the owner bills backfills into a restated window

- **What happens:** a window is restated at the price 7. After a restore, a backfill of 1,000 into it costs 1,000, sealed and unmarked. It hits each log's first step of backfills: those that were waiting at the loss, or the first resends.
- **Takes:** plain use: one earlier backfill in that log, into the large window that was open at the loss.
- **Promise:** P65, P83.
- **Cause:** the restore logs billed backfills before the ledger's part has ended. `Backfiller.inform` then hears of no heads, and never asks again. `BackfillStanding.takes` compares only the newest head's number, which is 0 both for none and for a lost cluster's. By reading, hand-overs and absent owners are passed over too.
- **Fix:** ask again before the first step. Done in f1bc3cbf.
- **Script:** `restore_forgets_who_restated.py`: `expected: {'m': 7007}; got: {'m': 1007}`. A checked record of traffic showed it first, and the script in its one run. It passes with `--control`, on 0.5.0, and with the fix.

## 2. W (B4 by another road): a guard's base is patched after its plan, and a restore reprices the window and rolls back

- **What happens:** a guarded plan to v2 completes. v1, which owns no new window, gets a plain patch to the price 7. After a restore the guard finds a difference, rolls back, and gives v2 that build. The open window seals at 700 for 100, and new usage costs 7. `restore` gives no warning, and no invoice waits.
- **Takes:** a loss while a guarded window is unsealed, after such a patch, with no event since the patch on which the two differ.
- **Promise:** P82, P83.
- **Cause:** `RelivedControl.isPatchedSinceItEnded` and `PatchedWindows.openAt` look only at the candidate's fences and at owners' cells.
- **Lead:** for a guard whose base has a plain fence inside an unsealed guarded window, restore that window unguarded, with a `REPRICED` order. Parting the guard from its ramp would not do: the repair would still give the window, and v2, the base's new build.
- **Script:** `patched_base_reprices_after_restore.py`: `expected: ({'m': 100}, {'m': 1}, ['v2']); got: ({'m': 700}, {'m': 7}, ['v1'])`. It showed in 2 of 2 runs, and on 0.5.0. `--control`, `--no-loss` and `--candidate` pass.

## 3. L (a closing file used twice, by another road): a restore without `--nothing-lost` leaves no mark

- **What happens:** the operator forgets the option, and the new cluster takes events. To be rid of the incomplete windows, they restore the same file into a third, with the option. It passes, and the second's time is sealed, complete and empty.
- **Promise:** P2, P86; docs/disasters.md, "works once"; the help, "refuses a file that has been used".
- **Cause:** `RestoreCommand.restoreFile` makes a `LastBackup` only with the option.
- **Fix:** mark the file at any restore.
- **Script:** `closing_file_used_without_the_option.py`: `expected: {'m': 1001}; got: {'m': 1}`. It showed in 2 of 2 runs, and `--control` passes.

## What held

- `check_from_0_5.py`: an archive that 0.5.0 wrote, with a level and backfills, through two restores into 1 and then 8 logs. Resends were duplicates, also with new times. With `--move`, so did a closing backup of 0.5.0, and then a restore from the heir's archive.
- One checked record (about 300,000 events; kills, pauses, cuts, widening, two restores, the second into two shards) had only find 1. It ended before its move and its last reads: the rig does not abandon `REPRICED` orders, so `backup --close` refused.

## Changed tests

By reading their diffs.

| Test | Verdict |
| --- | --- |
| InheritanceTest, RelivedControlTest, ProgressTest, FenceTest, RememberTest, RestoreTest, AdmissionTest | As strict: signatures and fixtures only. |
| LogArchiveTest, BackupCommandsTest | Only additions. |
| RestoreRulesTest | As strict. It founds at version 2, which a restore now needs. |
| RelivingTest | It now checks log times. Its fake log calls a too early event `adjusted`, where the real one refuses it. |
| mistakes.py | The same mistake, and its pattern occurs once. Not run. |
| AcceptedEvents | Stricter: closed time no longer excuses forgetting. |
| PlannedMoveTest | Stricter: the original is refused, and the old checks run on a copy. |
| SinkTakeoverTest | As strict. It restores a copy, to pass the new mark. |

## Leads

- Not run: `chaos --lose-cluster`, a new cluster with less room, caught jobs through two restores, over 1,024 billed batches of backfills in one log.
- By reading: `reopen` overwrites a mark that names an heir, and does not refuse, so both clusters then take events.
- Seen: at a second restore, an open `REPRICED` order of a window that has sealed since is described only as "has begun and not finished". By reading it is then `INHERITED`, and can only be abandoned.
