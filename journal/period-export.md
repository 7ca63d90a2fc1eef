# A month in one command

An invoice needs one row for each tenant and meter over a month in some zone, with adjustments. That month is 743 hours
and 60 minutes in Kolkata, and for 40,000 tenants with four meters it has 119 million rows.

| option | verdict |
| --- | --- |
| `usage` for each tenant | It covers one window size, and a distinct count cannot be added across sizes. Not built. |
| Add up the JSON rows of each window | Built first. JSON has no members of a distinct meter and no time of a latest one, so it had to refuse those. |
| Merge all of it on a node | One long request that a failure starts again, with its memory in the node. Not built. |
| Fetch each window's stored rows with its adjustments, and merge them in the command | Built second. It is the ledger's own merge, so every aggregate works, but every row travels twice. |
| **The same, but the ledger adds up 64 windows at a time, and a request covers 256** | Chosen. |

A restated maximum replaces the one of its own window and no other, so the node reads such a window by itself. All other
adjustments can be added at any point. The command takes 256 buckets at a time through the whole period, and halves the range when its
table passes a share of the heap. One bucket cannot be halved, so it is [merged on disk](bugs/K21-export-of-one-large-tenant.md).

744 restored hours of 40,000 tenants (`ledger-reads/MonthOfHours.java`), with `-Xmx256m`. The cluster ran on the same
32 cores, which other work kept busy. One run each, so only the CPU times compare well.

| way | rows read | machine's load | time | the command's CPU |
| --- | --- | --- | --- | --- |
| JSON, 8 ranges at once | 30 million | 12 | 25 s | 88 s |
| stored rows, 4 at once | 119 million | 47 | 130 s | 56 s |
| stored rows, 8 at once, from a node that streams its replies | 119 million | 55 | 70 s | 54 s |
| sums from the ledger, 4 at once | 119 million | 28 | 13.9 s, 14.9 s | 7 s |

Every sum of the second run was checked against the formula that made it, and the third gave the same file. All 160,000 counts and
sums of the last two were checked too. The nodes spent 28 CPU-s on each, and the 11,904 requests became 48. The later of the two also had 60 empty minutes at its edges.

## One tenant

`usage` without `window` reads the same runs of windows into one sorter on the node, so a distinct value counts once across
sizes. The total so far ends at the first pending window. An hour is pending for a moment while its earlier minutes are final,
and ending at its start would make the total fall by an hour. So the node tries again with that hour's minutes.
