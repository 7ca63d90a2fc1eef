# How are millions of rows sent to a slow reader?

At 563aaad a read was held whole three times: as blocks on the ledger's leader, sorted on the node that was asked, and as JSON.

Rows are stored by bucket, and replies list them by tenant. A sealed reply must never change, so the order had to stay. Three ways were
weighed, and only the last was built.

| Way | Against it |
| --- | --- |
| Stream from the leader, in bucket order | It changes sealed replies. A slow reader pins the leader's files, and a failover breaks off a 200. |
| Merge 4,096 buckets on the leader | As many cursors for each run, on the node that every reader shares |
| **Fetch pages at full speed, sort them in files on the node that was asked, then stream** | The first byte comes late. |

The sorter's groups do the rest: `usage` files each block under its window and again under the total, and a backup files it under its bucket.

Turns and bytes are shared by token. With one pool, a single stalled reader gave 429 to every other large read.

Measured with `-Xmx512m` on a busy machine, before the sort was made quicker (see [Row store](row-store.md)):

| Read | First byte | All |
| --- | --- | --- |
| A window of 14M rows, two at once | 16 s | 35 s |
| A third at the same time, with the same token | 429 | |
| `usage` over 14M rows, which lists each three times | 31 s | 74 s |

A failed read fails alone, with one exception kept on purpose: a checksum that fails means a damaged disk, and stops the node so that a
sound replica takes over.

Not streamed: `audit`, which refuses with 413, and one window of a backup from 563aaad, which is one record.

## Turns, measured again

One token read a window of 151,000 rows on 100 connections. Another token's read of it took 0.28 s with `ReadLimiter`, and 2.4 s without. Its read of one tenant took 13 and 52 ms.
These are medians of one run each. The first token got 416 replies instead of 606. It stays.
