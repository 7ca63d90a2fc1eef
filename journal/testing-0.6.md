# Testing 0.6

Testers, all models, tried 0.5.0 once more, and then each group of fixes. Each folder [beside this file](testing-0.6) has one tester's scripts, what held, and the leads that nobody has run.
A script runs from the root of a built checkout, takes 100 ports from `$PORT`, and exits 1 while its bug shows, 0 if the product is right, and 2 if it proves nothing.
A script that reads an invoice after an ordinary restore now needs `confirm-restore` first.
Each rig is stored once, and the other folders that use it have a symbolic link. Two files with one name are different rigs.

| Folder | Subject | Finds | Of them, caused by a fix |
| --- | --- | --- | --- |
| `core`, `clients`, `operator` | 0.5.0 | 8, 9 and 10 | |
| `replication-fixes` | The gate, founding and damage | 2 | 0 |
| `restore-fixes` | Archives and moves | 3 | 1 |
| `move-fixes` | S3 and `confirm-restore` | 3 | 3 |
| `sink-fixes` | PostgreSQL | 4 | 2 |
| `billing-fixes` | Backfills, guards, `restate` | 5 | 2 |
| `level-fixes` | Levels and caught jobs | 6 | 4 |
| `time-fixes` | Clocks and identities | None: it was only read | |
| `edge-fixes` | Kafka, the late list, certificates, snapshots, reads | 0, but nearly all of it was only read | |
| `core-2`, `clients-2`, `operator-2` | The first pass of fixes, whole | 4, 8 and 9 | 6 |
| `level-fixes-2` | Late starts and keys | 5 | 2 |
| `billing-fixes-2` | Tolerances and mends | 5 | 5 |
| `edge-fixes-2` | The late list, tokens, the sink | 5 | 5 |
| `restore-fixes-2` | Replaced builds in archives and moves | 3 | 3 |
| `replication-fixes-2` | `declare-current`, parity, clocks | 2 | 0 |
| `later-fixes-2` | The mends of those fixes | 6 | 3 |
| `core-3`, `clients-3`, `operator-3` | The second pass, whole | 5, 9 and 3 | 4 or more |
| `node-fixes-3` | Clocks, full disks, the heap | 4 | 4 |
| `level-fixes-3` | Late starts and keys | 4 | 1 |
| `billing-fixes-3` | Retired bases and tolerances | 3 | 2 |
| `edge-fixes-3` | Commands, Kafka, the sink | 3 | 1 |
| `restore-fixes-3` | Hand-overs and mends after restores | 3 | 1 |
| `replication-fixes-3` | Lost entries, and the mends of clocks | 1 | Not compared |
| `core-4`, `clients-4`, `operator-4` | The third pass, whole but briefly | 0, 2 and 4 | Not compared |
| `core-5`, `clients-5`, `operator-5` | The fourth pass, whole | 5, 3 and 1 | 2 or more |
| `old-backup-fixes-5` | Backups of 0.4, and certificates | 2 | 2 |
| `billing-fixes-5` | Sums, mends, keys and guards | 2 | 2 |
| `kafka-fixes-5` | Offsets after a restore | 3 | 1; the others were gaps in the fix |
| `replication-fixes-5` | Leaders' patience, and changed tests | 0 | |
| `last-fixes-5` | The mends of those fixes | 1 | 1 |

**What this showed.** Over half of what testers found in the fixes was made by the fixes. The two worst came from giving a number where the cluster had only half the data: a [late start without its stop](bugs/BN-late-start-outlives-its-stop.md), and a [tolerance without what had used it](bugs/BN-backfill-gets-tolerance-twice.md).
Both have since been mended. The second also passed the simulator, whose new checker had the product's formula.
One fix made `audit --tenant` always answer 0. Its test against a canned node passed, and the one on real nodes had not been run.

The second pass repeated the pattern. Its mends went wrong where they needed data that outlives its source: a log that was trimmed, or an account that an upgrade or a restore lacks. Twice, two changes each passed alone and failed together.

In the third pass, three of the core's five finds were in the search for a late start's stop, which is itself a fix. Hand-overs gave four, since a version's name stands for cells that it owned, guarded or restated.

## What the fixes cost

`switchyard bench` ran in turn on two builds, on a 32-core AMD EPYC VM. Every total was exact. Each cell is CPU seconds for a million events, and the ack p99 in ms.

| Options | Build | Round 1 | Round 2 | Round 3 | Median cost |
| --- | --- | --- | --- | --- | --- |
| None | fdd59754 | 2.99; 33.6 | 2.86; 23.5 | 2.79; 23.6 | 2.86 |
| | c958c4b9, without renewed identities | 2.95; 22.4 | 2.95; 24.1 | 2.77; 23.3 | 2.95 |
| `--seconds 10 --windows 10s --warm-up 10s` | fdd59754 | 3.02; 28.9 | 2.86; 25.0 | 3.58; 170 | 3.02 |
| | e0b2e811 | 3.04; 25.0 | 3.11; 25.2 | 3.37; 105 | 3.11 |
| The same | fdd59754 | 3.10; 33.0 | 2.81; 23.6 | 3.04; 25.1 | 3.04 |
| | 2f323413 | 2.96; 22.6 | 3.25; 28.5 | 2.84; 24.0 | 2.96 |
| The same, on a slower day | fdd59754 | 3.65; 36.6 | 3.61; 28.4 | 3.37; 30.5 | 3.61 |
| | bb53fce6 | 3.71; 29.6 | 3.78; 28.4 | 3.40; 28.0 | 3.71 |
| The same | fdd59754 | 3.26; 35.3 | 2.81; 24.0 | 3.16; 29.6 | 3.16 |
| | 30a0a96d | 3.00; 23.5 | 3.03; 23.3 | 2.84; 24.5 | 3.00 |

No median is more than 3% above 0.5.0's. Only bb53fce6's is above the range of 0.5.0's runs, and it cost more in each round. The host was short of CPU in e0b2e811's last round, in 2f323413's second, and for 0.5.0 in the first and last beside 30a0a96d. Backfills, restores, reads of restated rows and the other loads were not timed.

## Still open

The [README](../README.md#known-issues) has the main ones, and each has its file in [bugs](bugs). Of these others, about half have a test that is expected to fail, which their files name:

- A `rollback` or `pause` without `revision` can land late.
- A base without levels that 0.5 retired guards no backfills. Where no one build of a base can measure an open window's backfills again, their invoices wait for an operator. A mend waits for a kept build that no longer loads.
- After a base's recompute, or in a window from before an upgrade or a restore, a backfill must pass the guard alone, so the base can bill one that is allowed.
- Two histories can still mix after `declare-current`, if a node reboots while another is down. A log's lost entries go unnoticed if its leader logs ticks, and is replaced before the ledger answers.
- A duplicate does not renew its identity beyond `max-future`, past 250,000 on a full log, or in a closed cluster that has restarted. Clocks that stood still through a reboot of most machines hold log time back until they are put right. With two nodes up and a `max-future` under 3 s, a slow clock makes present events `too_early`.
- After a restore from a file, some periods answer 410 even with `incomplete=true`. A file from before cluster version 2 names no code, so the first version bills its backfills.
- An archive whose oldest history is deleted is only warned of.
- The advice of `confirm-levels` is all that guards against a lost backfilled stop.
- In PostgreSQL, a flaw of some buckets fails the view for all. Another event with the same amount can pass for a lost one. A lost correction can set its own tenant's stale levels aside.
- A Kafka source that cannot read its dead letters can repeat one. It believes the offsets with which its group first meets a topic. After a restore, it can skip records if its clock was over a minute slow. Two clusters with a `client.id` can each read for about 5 s, if no offset names a cluster. A full late list stalls the source of 0.5.0. An old `export` that reads no window is not refused.
- Binary data is accepted, and bills no amount.
- Kept builds are never dropped, and thousands of restatements slow backfills. The heap's limits have no one budget. An emptied replica may free too little room. One listing of a huge late list is slow under a new leader.
- A loss between a window's seal and its guard's verdict leaves invoices waiting for `--abandon`.
- `status` does not advise `upgrade finalize` after an upgrade from 0.4.
- A base's recompute leaves its guard's rows as they were. After a rise of 5%, [invoices sealed](testing-0.6/core-5/README.md#leads) up to 14% below the present base, under `--tolerance 10`.
- An unsealed total is not marked for a stuck backfill while it also awaits a restatement.
- A copy of a backup of 0.4 passes `--nothing-lost` after an ordinary restore of it.
- Files that 0.5 wrote never get parity.
- Some stalls of `bench` with an archive have no known cause.

## Not done

- Only 9,000 seeds ran at 30a0a96d, and all passed. 20,000 last ran at 24bc7317. Three failed on [a sum's two encodings](bugs/S-one-sum-two-encodings.md), and two [by the checker's fault](bugs/S-checker-expects-a-removed-level.md), as [three had earlier](bugs/S-checker-missed-two-rules.md).
- The 97 scripts of 0.5.0's bugs last ran at 30a0a96d. 96 held, and the harness of `standing_calls_lost_span_fit.py` broke off. Three records of requests were checked at 4d0b6f90, and every sealed answer held.
- The second fix of [`latest`](bugs/BN-latest-skips-the-wait.md) had no tester. `kafka-fixes-5/check_loss_of_05.py` expects the source to go back where it now rightly refuses.
- The mends that the testers of the `*-fixes-3` folders made had no tester, except the clocks'.
- With stalls injected, `LoadingTest.aLeaderThatLeavesItsGroup…` failed 2 of about 35 runs, and `HeadroomTest` once. With ten forks on six cores, `ChaosTest`, `SlowPartitionTest`, `DemoTest`, `OverloadTest`, `LargeGuardedWindowTest` and one case of `KafkaRecoveryTest` failed. None was traced.
- `FoundChanges` takes a patch's reach from the product. No planted mistake is in `LateStart` or `LevelPatch`.
- The simulator has no archive, and its checker still excuses renewed identities. `chaos` learned nothing new. The twins' histories have no guards or caught jobs.
- The recorded logs of cluster version 2 have no late start, late shadow or caught job.
- `Billers` and `Replacements` still decide apart who bills a row.
- Six planted mistakes are caught only by seeds, which CI does not run. The Kafka tests can time out when three share one core.
