# A month in one command

An invoice needs one row for each tenant and meter over a month in some zone, with adjustments. That month is 743 hours
and 60 minutes in Kolkata, and for 40,000 tenants with four meters it has 119 million rows.

| option | verdict |
| --- | --- |
| `usage` for each tenant | It covers one window size, and a distinct count cannot be added across sizes. Not built. |
| Add up the JSON rows of each window | Built first. JSON has no members of a distinct meter and no time of a latest one, so it had to refuse those. |
| Merge on a node | One long request that a failure starts again, with its memory in the node. Not built. |
| **Fetch stored rows, with their window's adjustments added, and merge them in the command** | Chosen. It is the ledger's own merge, so every aggregate works. |

A restated maximum replaces the one of its own window and no other, which is why the node adds adjustments before the
command merges windows. The command takes 256 buckets at a time through the whole period, and halves the range when its
table passes a share of the heap. One bucket cannot be halved, so one tenant's distinct members must fit.

744 restored hours of 40,000 tenants (`ledger-reads/MonthOfHours.java`), with `-Xmx256m`. The cluster ran on the same
32 cores, which other work kept busy. One run each, so only the CPU times compare well.

| way | rows read | machine's load | time | the command's CPU |
| --- | --- | --- | --- | --- |
| JSON, 8 ranges at once | 30 million | 12 | 25 s | 88 s |
| stored rows, 4 at once | 119 million | 47 | 130 s | 56 s |
| stored rows, 8 at once, from a node that streams its replies | 119 million | 55 | 70 s | 54 s |

Every sum of the second run was checked against the formula that made it, and the third gave the same file. The aim of a
minute has not been shown: it needs a run on a quiet machine. A request for 10,000 rows took 20 to 29 ms, and there are
11,904 of them, so the next step would be several windows in one request.

## One tenant

`usage` without `window` reads the same runs of windows into one sorter on the node, so a distinct value counts once across
sizes. The total so far ends at the first pending window. An hour is pending for a moment while its earlier minutes are final,
and ending at its start would make the total fall by an hour. So the node tries again with that hour's minutes.
