# The simulator's seeds

Inboxes, the restore from state, bulk backfills and long work each came in after a few dozen seeds. Every change shifts all schedules, so a failure in one seed of 500 soon fails CI.
The aim is 20,000 clean seeds of each kind on one commit. **It has not been met.**

## What ran

| Commit | `--lose-cluster` | Usual | Failed |
| --- | --- | --- | --- |
| 283ef7db, in CI | 31 to 230 | 201 to 1,000 | 139 and 201 of the first kind |
| 35e8469d | 1 to 376 | | 184 |
| bddf86bd, with the first three fixes below | 1 to 1,201 | | 133, 231, 647 and 1179 |
| 2a50952e | 1,100 to 1,634 | 1 to 1,394 | 1179 and 1490; 346, 382, 679, 882 and 1213 |
| 6b0b351c, with all five | 1 to 487 | 1 to 1,162 | None |
| f174522d | 1 to 307 | 1 to 704 | None |
| e08b08f0 | 1 to 230 | 201 to 1,000 | None |

Outside CI each seed was judged alone, without a batch's floor of checked invoices or its limits of CPU.

## Causes

| Seeds | What | At fault |
| --- | --- | --- |
| 201 | An invoice had a row of a level that a recompute had taken away. | The ledger [took a step that the recompute had overtaken](../bugs/S-kept-build-outruns-recompute.md#a-step-from-before-the-hold). |
| 139 | No cut in 120 s. | The model never answered an upload that failed, so a try took 24 s. Trimmed entries stay for 20 s there, so the next try failed too. It now answers, as a node does. Both times are as they were. |
| 184 | Backfills took over 120 s. | A plan [read the events before its range](../bugs/part-of-an-entry-was-planned-with-earlier-events.md). |
| 346 | Long work never seemed to end. | The model asked for ever about an outcome that a freeze of a month had let expire. It now takes a 404 for an unknown outcome, but only once the ledger's time is over a day past the last that it heard. |
| All others | Work failed since its version was still loading. | It [should not have been accepted](../bugs/work-was-accepted-for-a-loading-version.md). |

## Left open

A stream of commands can still [starve the archive](../restore-loads-state.md#which-groups-fit). No seed failed for that, but the simulator demands only one cut in 120 s while its operator is at work.
The simplest safe cure seems to be that control lets commands wait for a second or two once several cuts in a row were discarded. That leaves the cut's rules alone, but a rollback must not wait. It has not been tried.
