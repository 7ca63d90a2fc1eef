# The operator's tools, second round (0.5.0, fdd59754)

Found by a model, on unchanged nodes. Causes come from reading the code. Run a script from the root of a built checkout, with `$PORT` set.
Each find showed in 2 of 2 runs that reached its trigger, and its `--control` passed once, unless it says otherwise.

## 1. L: a restore from an archive drops accepted events whose ids were used before

- **What happens:** ids are used again after `--remember`, which the manual allows ("a new event if its time is new"). Both sets are `accepted` and counted: 1,010.
  After the restore the large window exports **10**, sealed and unmarked, while its small windows still say 1,010. `restore` exits 0 with no warning, and a resend is a `duplicate`.
- **Takes:** a short `--remember`, and an id reused within the span that the restore reads. Shown once with the new cluster's default `--remember`, and once with the old one's (`--same-remember`).
- **Promise:** P1, P23, P82, P83.
- **Cause:** `Reliving.take` sends archived events through `RestoreRoutes.take` to ordinary admission, which judges them again. `RunTaken.of` takes `duplicate` for counted.
- **Fix:** an archived event has counted already. Make reliving idempotent by its place in the archive, not by its identity.
- **Script:** `restore_drops_reused_ids.py`: `expected: {'m': 1010}; got: {'m': 10}`.

## 2. L: an archive that is turned on soon after `retire` cannot be restored

- **What happens:** v1, a jar, is retired, and then `retention --archive` is set. `status` has a fresh `archived_through` and no warning. After a loss, `restore` exits 1: "the archive lacks .../jars/...". Nothing comes back, not even the sealed history.
- **Takes:** a loss within about one large window of the retirement.
- **Promise:** P76, P82.
- **Cause:** `Jobs.jars` gives `HistoryArchiver.step` only deployed versions. `RelivedControl.of` deploys again any that was busy at `firstTickS`, though it owns no relived window.
- **Fix:** ask only for versions that own a relived window, and archive exactly the jars that a restore of the cut would ask for.
- **Script:** `archive_lacks_retired_jar.py`: `expected: {'m': 77}; got: no restore`.

## 3. L: a closing backup passes `--nothing-lost` a second time

- **What happens:** a planned move succeeds, and the new cluster seals usage. It is lost before its first backup, and the same `restore --nothing-lost` is run on a third. All of the second's time is sealed, complete and empty: `export` gives 1 for 1,001. What the help asks of the option is true: the file is from `--close`, and the old cluster was never reopened.
- **Promise:** P2, P22, P86, P89.
- **Cause:** `Restoration.requireProof` proves only the time up to the closing. `completeFromS` then vouches for all time up to the restore.
- **Fix:** have `restore` record beside the file that it was used. Name the span that will read as empty, and ask for the operator's word if it is long. Otherwise leave that span incomplete.
- **Script:** `closing_file_restored_twice.py`: `expected: {'m': 1001}; got: {'m': 1}`.

## 4. W: a plain patch during a recompute leaves a sealed mix of two builds

- **What happens:** `rollback --recompute` replays 1,000 events at the price 1. A plain `patch v2 --set price=2` comes meanwhile. Both exit 0, and the window seals at **1,900**, which neither build gives. The trail says that it has "the rows of build v2-b5", the first.
- **Takes:** plain use: roll back, then patch the candidate while the replay runs. The script uses a slow job in place of a large window.
- **Promise:** P61; docs/ramps.md: only `--recompute` computes earlier events again.
- **Cause:** the replay runs the version's present build. `RepairDriver.runsNewBuild` accepts any later one, and `RecomputeRules.beginsAgain` restarts only for guarded windows.
- **Fix:** refuse a plain patch while a hold is open, or pin the replay to the hold's build.
- **Script:** `patch_splits_a_recompute.py`: `expected: {'m': 1000}; got: {'m': 1900}`.

## 5. W: retiring a guard's base bills a waiting backfill unchecked

- **What happens:** a confirmed backfill in a guarded window waits for the base, which fails on it, and `usage` answers 503. `retire v1` exits 0, and the candidate's forbidden rows are invoiced: 1,000 for 1. It is kin to B41, where the owner is retired; a fix for owners alone would miss it.
- **Promise:** P49, P65.
- **Cause:** `RetirementCheck.duty` looks at active guards and mends, not at waiting backfills. `BackfillStep.planOwner` drops the guard once its base is not deployed.
- **Fix:** refuse `retire` while any confirmed backfill needs the version, as owner or base.
- **Script:** `retired_base_frees_waiting_backfill.py`: `expected: {'m': 1}; got: {'m': 1000}`.

## 6. W: after `confirm-levels`, a machine whose backfilled stop was lost bills for ever

- **What happens:** a stop is backfilled after the backup, with an earlier time. The restore's warning asks for keys with "an event since" a time that is later than the stop's. An operator who goes by event times confirms, and every later invoice bills the machine: 64 for 0, with no `lacks_corrections_after` and no warning from `export`. One who goes by the time of sending is safe.
- **Promise:** P39, P40, P87; docs/meters.md: a lost correction leaves later spans in doubt.
- **Cause:** `LevelDoubt.ofLoss` begins at the first unsealed window. `Era.firstLossAfter` marks only spans that begin before the backup.
- **Fix:** ask for every key that was sent, backfilled or restated since, whatever its time, and list the keys that the cluster believes to run.
- **Script:** `lost_backfilled_stop_bills_on.py`: `expected: 0; got: 64`. It reads the warning's times, so it cannot judge a fix of wording alone.

## 7. W: an interrupted restore gives `events` and `backup` without the backfills

- **What happens:** `restore` from an archive stops at its last step. `usage` and `export` rightly refuse, and `status` warns. But `events` exits 0 with 1 of 1,001, and `backup` saves a file with no waiting backfills. A cluster restored from that exports 1 as sealed and whole.
- **Promise:** P75, P81, P84, P87.
- **Cause:** the ledger ends its restore before `Reliving.sendBackfills`. `BackupRoutes.start` and `TenantEventsRoute` do not ask `Past.holds`.
- **Fix:** refuse both while `Past.holds`. Do the same in `BackupRoutes.standing`, for the new archive.
- **Script:** `half_restored_reads_lack_backfills.py`: `got: {'events': 1, 'backup': 1}` for 1,001.

## 8. O: `restore --remember 1h` also shortens the new cluster's promise

- The old cluster had `--remember 3d`. The new one stays at 1d, and prints "Data is now kept as long as in the old cluster". Breaks P11 and docs/disasters.md, where the option concerns only old events.
- **Cause:** `RestorePoint`'s constructor puts the option into the backup's retention, which `RestoreCommand.keepAsLongAs` reads. **Fix:** keep the two apart.
- **Script:** `restore_remember_shortens_promise.py`: `expected: 259200; got: 86400`.

## 9. O: `backup` onto a symbolic link replaces the link

- It exits 0, and the target, perhaps on the safe disk, goes stale. Breaks P84.
- **Cause:** `PrivateFiles.write` renames onto the name as given. **Fix:** resolve the link first.
- **Script:** `backup_replaces_link.py`: `expected: 2; got: 0` windows in the target.

## 10. H: one tenant's burst of rows stalls a restore from an archive

- **What happens:** a tenant made over 128 MiB of rows between two flushes, in the open large window. `restore` exits 3, "this tenant is past the limit of 128 MiB", and again when it is run again as advised. The cluster stays closed to everybody. A restart of the nodes, which nothing advises, freed it in the one try (`--restart`).
- **Takes:** such a burst, and enough later traffic that the worker reports it before the restore ends. With almost no later traffic, one run did not show it.
- **Promise:** P82, P85, P105.
- **Cause:** `RestoreRoutes.take` goes through `Admission`. `HeldTenants.release` needs log time to pass, and the restore feeds no tick until the held events are taken.
- **Fix:** exempt archived events from `HeldTenants`, `LongNames` and `ParkingShares`. It has the same root as find 1.
- **Script:** `row_flood_stalls_restore.py`: `expected: restored; got: stalled twice`.

## What held

- `check_certificates_and_secrets.py`, once: certificates were renewed on running nodes under load, half copied at first, and on one node after its own had ended. Each node was then killed in turn. All 614 events counted once.
  A plain search found no token, peer secret or node key in logs, data, the archive, a closing backup, replies, or errors about malformed tokens. Compressed objects were not unpacked, and S3's keys were not tried.
- `check_conversion_short_of_disk.py`, one whole run each from 0.4 and 0.3: about 4 million identities and 40,000 late events, on disks with 0 to 150 MiB free, killed at each step. Invoices and the late list stayed the same.
  From 0.4, resends with new times were accepted, since the upgrade cut `--remember` from a day to a minute. It warned, as the changelog says.
- `check_chain_of_restores.py`, once each: `standby move archive backup archive --expire` and `move archive move --short`. Sums and a level matched a model after each hop, and nothing counted twice.

## Leads

- Seen: `RememberFitter` cuts `--remember` for a passing lack of disk, and forgets at once, before the operator can add room. 429 would be safer.
- Seen: just after an upgrade on nearly full disks, events got 429 while `status` had no warning.
- Seen: with umask 022, a folder archive is 0755 and 0644, though it has all events, jars and job settings. A node makes its data folder 0755. A `read` token sees `--set` values in `status`. See K43.
- By reading: a cluster in the state of find 7 may also write an archive without the backfills. Find 1 may show with the default `--remember`, for ids that are reused within `max-future` of its end.
- Not run: a hand-over during a restatement's publication, `RecomputeOrders.outdates` with bounded meters, `without_value` under a tolerance, and a store that loses its newest objects.
