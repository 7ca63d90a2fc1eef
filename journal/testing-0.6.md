# Testing 0.6

Testers, all models, tried 0.5.0 once more, and then each group of fixes. Each folder [beside this file](testing-0.6) has one tester's scripts, what held, and the leads that nobody has run.
A script runs from the root of a built checkout, takes 100 ports from `$PORT`, and exits 1 while its bug shows, 0 if the product is right, and 2 if it proves nothing.
A script that reads an invoice after an ordinary restore now needs `confirm-restore` first.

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

**What this showed.** Over half of what testers found in the fixes was made by the fixes. The two worst came from giving a number where the cluster had only half the data: a [late start without its stop](bugs/BN-late-start-outlives-its-stop.md), and a [tolerance without what had used it](bugs/BN-backfill-gets-tolerance-twice.md).
Both fixes stay, since the old bugs took less to meet. The second regression also passed the simulator, whose new checker had the product's formula.
One fix made `audit --tenant` always answer 0. Its test against a canned node passed, and the one on real nodes had not been run.

## What the fixes cost

`switchyard bench` ran in turn on two builds, on a 32-core AMD EPYC VM. Every total was exact. Each cell is CPU seconds for a million events, and the ack p99 in ms.

| Options | Build | Round 1 | Round 2 | Round 3 | Median cost |
| --- | --- | --- | --- | --- | --- |
| None | fdd59754 | 2.99; 33.6 | 2.86; 23.5 | 2.79; 23.6 | 2.86 |
| | c958c4b9, without renewed identities | 2.95; 22.4 | 2.95; 24.1 | 2.77; 23.3 | 2.95 |
| `--seconds 10 --windows 10s --warm-up 10s` | fdd59754 | 3.02; 28.9 | 2.86; 25.0 | 3.58; 170 | 3.02 |
| | e0b2e811 | 3.04; 25.0 | 3.11; 25.2 | 3.37; 105 | 3.11 |

Both medians rose by 3%, which is within the range of 0.5.0's own runs. The host was short of CPU in the last round. Backfills, restores, reads of restated rows and the other loads were not timed.

## Still open

The [README](../README.md#known-issues) has the main ones, and each has its file in [bugs](bugs). These have no test that is expected to fail:

- Windows seal with the old build while a base's patch is refused. A `rollback` or `pause` without `revision` can land late.
- `restate --abandon --tenant` ends a restatement of all tenants, which then exits 3.
- `declare-current` on an old copy of a disk loses events unmarked. So do entries that the ledger itself gives up.
- Before `upgrade finalize`, a backup's restore holds no invoice: 7 for 107.
- `restore --remember` leaves no mark on the span in which a resend counts twice. After a planned move, the first version bills backfills into old windows.
- After a restore from a file, invoices with waiting backfills are incomplete for good. A period can lack a recompute in parts that had sealed.
- An archive with thousands of different level definitions cannot be restored. One whose oldest history is deleted is only warned of.
- The advice of `confirm-levels` is all that guards against a lost backfilled stop.
- In PostgreSQL, the view shows partly copied windows, and one tenant's flaw fails all. After an archive's restore, exact windows can stay `superseded`. `sslmode=prefer` only warns.
- After a kill, the Kafka source can name a gap whose records had counted, or write a dead letter twice.
- `send -` sends a pipe's line at a pause, though it may be cut out of another event. Binary data is accepted, and bills no amount.
- Plans with a tolerance that 0.4 began keep its rule.
- [The console](bugs/BN-console-events-and-unsealed-usage.md) has three small faults, and its card of differences can include an earlier ramp.
- Nothing limits a tenant's level keys, or checks the room for a restatement. The heap's limits add up to all of it. A disk that fills between two pledges keeps a member out. An emptied replica may free too little room.
- Some stalls of `bench` with an archive have no known cause.

## Not done

- Seeds 1 to 2,300 passed at e0b2e811, with one checker corrected. The rest of the 20,000 were not run.
- `mistakes.py` was not run again, and CI does not check that it fits the source.
- The simulator has no archive, and its checker still excuses renewed identities. `chaos` learned nothing new.
- `format-tests` has no recorded log of cluster version 2.
- No test pairs every two commands, fuzzes the ledger's steps, or reads every route with a small heap.
- Of the five loosened tests, only the waiver's is restored. The older tests that fail now and then were not looked into.
