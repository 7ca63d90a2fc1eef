# A PostgreSQL sink that keeps up, and that no frozen copy can stop

Users reported 95 s for 3 million rows, about 57 GB a day of minute rows, and a second sink that waited silently behind a
frozen one. The sink had one connection. For each change it read the window into memory, locked the feed's row, copied the
rows to a temporary table, and merged them with `EXCEPT ALL` and `ON CONFLICT`, even for a new window or a mere seal.

## Speed

75 restored hours of 40,000 rows each, from `ledger-reads/MonthOfHours.java` with one meter. PostgreSQL 15 with its default
settings, on the cluster's machine: 32 cores, shared with other work at a load of about 15. One run each.

| sink | 3 million new rows | the same windows again, at a higher version | table | index |
| --- | --- | --- | --- | --- |
| 0.2.0 | 42.1 s | not measured | 397 MB | 258 MB |
| now | 13.4 s | 7.1 s | 493 MB | 367 MB |

Three changes went in together, and were not timed apart: four windows at once, a plain insert for a new window, and rows
that stream from HTTP into `COPY`. A fourth does not show here: a seal without a new version reads no rows.

The tables grew by 31%. The new columns explain the table. The index was a surprise; the likely cause is that windows
written side by side no longer all append to its last page. What saves disk is `--window`, which copies and keeps less.

## A frozen sink

| option | verdict |
| --- | --- |
| `idle_in_transaction_session_timeout` alone | A client that freezes inside `COPY` is not idle, and the old sink copied under the lock. |
| Copy straight into `totals` | It would save a pass, but holds locks during the copy. |
| The second sink ends the first one's backend | It cannot tell slow from frozen, and needs a right that users may not grant. |
| **Fill the temporary table first, then lock, with that timeout** | Chosen. Locks are held only across short messages. |

Only the last was built. The feed's position no longer moves in a window's transaction, since that lock would put the four
writers in a row. It moves after a page, and a window that is stored already costs one look-up.

## One position, and a choice of sizes

A position says "all that was wanted is stored", so it is wrong once more is wanted. A position for each size would still
be wrong when the time to keep grows. So the schema stores the choice beside its positions, a new choice starts them from
0, and a sink with another choice stops.

## The key

A row is now also told apart by its aggregate and dimensions. They go into the hash that was already in the key, in a way
that leaves a plain sum's hash as it was. So the upgrade changes no row and rebuilds no index.

## After a restore

The restored cluster has a new id, and the sink refused it. A flag to override the check would also let a wrong cluster in.
Instead each era of a restored history now names its cluster, and a schema passes to any descendant. Two clusters restored
from one backup are not related in this way, so a sink that has followed one refuses the other.

## Backfilled latest and distinct values

`adjusted_totals` showed null for them. Merging needs the time of a latest amount or a distinct meter's members, and `totals` has neither.

| Option | Verdict |
| --- | --- |
| Copy times and members into `totals` | Every distinct row would grow by all its members, for the sake of a rare backfill. |
| Ask `usage` for each tenant and window | It works before the seal, but must be repeated at each amendment, and an hour's backfill for 40,000 tenants is 2.4 million calls. |
| **Read the merged rows as `export` does, once the window is sealed** | Chosen. It takes about 16 calls a window, and the two cannot disagree. The value is null until the seal. |

The costs are arithmetic. No large backfill was timed.
