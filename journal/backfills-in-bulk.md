# Backfills in bulk

## The problem

Release 0.6 took 256 KB of backfilled events, had a worker compute them, recorded the rows, and only then read on. A sender's verdict waited for that.
With 160,000 rows, hardly two events of a step shared one, so each event made an adjustment in each window size. One ledger thread stored them all, and every later read added them up again.

## Options

| Option | For | Against |
| --- | --- | --- |
| Wait, then compute one large step | The smallest change | An invoice that asks waits for all of the computing, and is refused after 2 s. The events are read twice or held. |
| A worker keeps a run open, as a lane does | The fewest rows cross to the node | Who bills depends on heads and guards that a worker does not know. A failure loses the whole run. |
| **Compute portions as they come, and add them up on the leader** | The ledger's entries, cursor and fences stay as they are, so no gate. An invoice waits only for the recording. | The rows are added once more, on the node. A step is bounded by the heap. |

Only the last was built. A step takes a portion only if the epoch, the deployed versions and the builds are the same, so it bills what separate steps would have.
As before, a guard judges a step's row as a whole. `Billers.of` is still the one place that names a window's biller, and `BackfillPlan` its one caller here.

**When a step ends.** At once for a small backfill. For a large one after 30 s, a pause of 0.5 s, a new epoch, 32,768 blocks, 4,096 entries, or a share of the heap.
A waiting invoice ends it after 0.5 s. A backup does so only every 10 s, because the PostgreSQL sink makes the same call every second. So a backup during a large backfill may list waiting backfills where 0.6 would have waited them out.

**A gap that the ledger cannot see.** It takes any step that begins after its cursor. That was safe while each step began at the oldest unrecorded entry. With portions computed ahead, a deposed leader's shorter step can move
the cursor, ours is refused, and our next would be taken across the gap. This was found by reasoning. `Backfiller.stepped` goes on only from the exact cursor that it expects.

## Folds

Each window and bucket keeps the sum of its consecutive backfills beside them (`Folds`). A fold is derived, so a reader passes over one that is past its position, and a restated block ends it.

| Option | Why not |
| --- | --- |
| Fold at the first read | The first export is the one that matters, and only the ledger's thread writes. |
| Fold restated blocks in too | A replacing maximum loses its mark in a `RowTable`, and levels need the positions. |
| Fold after every n blocks | Counting them takes two seeks for each block, against one look-up. |

Adjustments from before the third cluster version are not folded.

## Figures

[`backfill.py`](backfills-in-bulk/backfill.py): three nodes and the sender on eight cores of a quiet EPYC, 40,000 tenants with 4 meters, windows of 1m and 1h. Old and new ran alternately, three times each, while other trials used the machine's other cores.
Every export's count and sum were exact. The sender cycles evenly over the rows with random UUIDs, 5,000 events a request, on 24 connections. It is not in this repository.

| | Events/s | CPU-s a million | Adjustments | The hour's export | A tenant's hour |
| --- | --- | --- | --- | --- | --- |
| 0.6, 4M | 211,000; 255,000; 273,000 | 33.3; 27.4; 25.6 | 8M | 10.5; 7.6; 7.5 s | 11.2; 9.8; 9.4 ms |
| 0.6, 20M | Not finished in 170 s, with its exports | | | | |
| New, 4M | 733,000; 899,000; 825,000 | 6.9; 5.9; 6.6 | 560,000 | 3.4; 2.8; 2.8 s | 5.9; 5.3; 5.4 ms |
| New, 40M | 1.64M; 2.14M; 1.89M | 3.8; 3.0; 3.4 | 480,000; 400,000; 560,000 | 3.0; 2.5; 2.7 s | 5.6; 5.1; 5.5 ms |
| New, 40M in time | 2.58M; 3.01M; 2.86M | 2.2; 1.8; 1.8 | | | |

Counts of adjustments are one tenant's times 40,000. The export does not grow with the backfill. An export of the same rows with no backfill was not timed, and gathering and folds were not measured apart.

**The aim of 1.5 times a live event's cost is missed: it is 1.7 to 1.8.** By reading, not by a profile: backfills still travel as rows and are packed by the log's leader, each entry spells all its names, and the plan and the worker each hash those again.
Sending them as blocks from the gateway is the next step.

The PostgreSQL sink merged every backfilled `latest` and `distinct` window before it copied a new one. Each pass now gives that 2 s, and the tables already say what is left. After 15,000 events in 1,080 windows, a new window was copied in 10 s, against over 60.
Merging is no faster than it was, and copying millions of adjustments still comes before new windows.

## What stays slow

Events that jump about among many windows fill a step's blocks before they share rows. Gathering those needs rows on disk and a ledger that publishes a step over many entries.
A guard that allows shares keeps its steps at 2 MB, since their rows go to the ledger in one call.
