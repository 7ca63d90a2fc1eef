# A restore gives back what was decided

**The problem.** A [restore from an archive](archive.md) lives through the open large window again, with the small windows that had sealed in it. Release 0.5 kept their rows, but decided all else anew:
it billed their backfills again, dropped their restatements, had guards compare them, and deployed retired versions for them.

**The rule.** Sealed rows, adjustments, orders, flaws, fences and retirements are carried over as they are. Only the rows of unsealed windows, and backfills that were still waiting, are computed.

## Adjustments

`events` and `restate` need the backfilled events in the new logs, and the ledger must not bill them again.

| Option | Against |
| --- | --- |
| Keep the adjustments, and carry only the events' identities | `events` would lack them, and a restatement or a mend could not reprice them. |
| Bill them again, and give the results their old positions | The builds may differ, and restatements cannot be made again. |
| A mark on each such entry of a log | A new format for logs, archives and workers. |
| **Log them at their own ticks, the waiting ones at the archive's last, and begin every cursor between** | Chosen. A serial begins with its log time, so one number in the backup says it all. |

Billing again had hidden two needs. A backfill that made no row leaves only an empty block, which no backup has, so the restore makes one for each window and bucket that has backfills.
And a recomputed window's backfills must still be mended. Control ends the restore with an order to replace for each version whose recompute was unfinished. With no hold before it, that only lists the backfills.

## Sealed windows

| Option | Against |
| --- | --- |
| Leave finished guards and retired owners out of the restored epochs | Backfills into those windows need both. |
| **The ledger counts a window that the lost cluster sealed as settled** | Chosen. No lane is busy for it, and no commit adds to it, a guard or a shadow. |

## Steps

Each event is logged at its own tick. Steps of several seconds could have let a backfill arrive in time, and count twice.
A restore of 150 seconds of events, on four busy cores, took 8.3 s in all, so a step takes under 55 ms. By that, an hour with its lateness takes up to 4 minutes longer, and a day up to 80.

## A plain patch

| Way to give back rows of two builds | Against |
| --- | --- |
| Keep the replaced build, and change builds at the fence's tick | Each old log changed at a commit of its own, up to 15 s apart, so the numbers would be near but not equal. A build that was patched for being stuck never reaches that tick. |
| Archive the rows of final windows with their `as_of` | An open large window has no rows as of any one tick, and it is the one that invoices read. |
| Have the ledger set aside all rows through one tick after each patch, and archive those | It would be exact. Guards, recomputes and shards each need a case for rows that no commit brought. Not built. |
| **Record each build's first and last commit for each lane and log, and change builds there** | Chosen. The log alone decides what a commit covers, so it is exact, and the ledger takes ordinary commits. |

Each cut hands the replaced builds on to the next, so control keeps no old jar. In the new cluster they run as side workers, under new ids above every restored fence. A patch with a recompute ends their turns, in case one is stuck. A plain one is refused until they are over.
A log flushes at the last of the ticks that it gets together, so the restore stops at each tick where a turn ends.
Either all lanes get their turns or none does, since a guard would find a difference otherwise. [Then invoices wait](bugs/BK29-restore-reprices-patched-windows.md).

## Tests

`ArchiveRestoreTest` compares windows, usage, events, adjustments and versions through two restores on real nodes, after directed and random histories. `RestoredTwin` lets the original run on beside the restored cluster, so it also compares unsealed windows and later events, with plain patches and levels, by archive and by planned move.
Guards and caught jobs have only directed tests, and the simulator still has no archive.
