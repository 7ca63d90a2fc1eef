# A tenant's month

## The problem

A month's read visited 744 windows on the ledger's leader, about 30 ms of CPU. Three nodes served 100 a second. Those reads took the same turns and threads as small ones, which then waited a second.

## Options

| Option | For | Against |
| --- | --- | --- |
| The ledger stores a sum for each day | It outlasts a restart. | A stored format, work on the ledger's thread at each midnight, and old days to fill in. Only replicas can serve it, and shards need their own. |
| Each node keeps days in memory | No format | 130 MB for a month of 160,000 rows, and today's 23 hours and 44 minutes are still read one by one. |
| **Each node keeps aligned runs of 1, 4, 24, 96 and 384 hours, and likewise of other sizes** | A month is seven runs and about 30 MB. It covers today's sealed windows too. | A restart begins cold. Periods that begin on every day of the month need more than days would. |

Only the last was built, and the sizes are calculated. A roll-up holds only sealed windows' own rows, which never change. So adjustments, restatements and shards cannot outdate one, and a restore makes new nodes.
What can change is whether a window is kept. The confirmed leader's answer on the invoice's standing therefore also says how far the period is sealed and unexpired, and roll-ups are used only so far.
A window with a restated maximum is read apart. After `declare-current` on a ledger that lost entries, a node keeps the sums that readers saw before, until it restarts or needs the room.

A read of more than 64 windows takes a turn in a queue of its own, and runs on the ledger's bulk threads.

**A wrong guess.** Fetches of 64 buckets, two at once, left a crowded cluster cold for over 30 s. A fetch is cut into calls of 64 windows, and each queued behind whole months of the readers who had missed it: by calculation it got a twentieth of the pool. They are now 256 buckets, four at once.

## Figures

[`months.py`](month-reads/months.py): three nodes, 10,000 events/s and the reader on eight cores of a quiet EPYC, while other trials used the machine's other cores. The reader asks for 5,000 a second on 48 connections, for 6 s, and times each from when it is sent. It is not in this repository.
Old and new ran alternately. The sealed replies of 200 tenants were the same in every run of both.

| Reads a second (p99, ms) | 0.6, 4,000 tenants | New, 4,000 | New, 40,000 (one run) |
| --- | --- | --- | --- |
| A sealed month | 93 (1,540); 101 (896); 106 (958) | 4,979 (25); 4,977 (22); 4,967 (22) | 4,775 (27) |
| `so_far` | 108 (903); 98 (764); 125 (778) | 2,854 (37); 3,477 (33); 3,167 (35) | 3,252 (34) |
| The first 10 s after a start | 64; 83; 95 | 464; 1,326; 790 | 51, then 1,980 |
| Small reads beside listed months: p50; p99 | 936; 1,565, 846; 1,331, 812; 1,299 | 3.9; 306, 2.0; 156, 2.9; 185 | 3.0; 167 |

These p99s include the reader's own start, which is more than 1% of the 600 small reads.

**`so_far` misses 5,000.** The nodes used under four cores, so something serial bounds it. By reading, that is the ledger's thread: each read asks it three or four times, and once for about 15 unsealed minutes. One question for all of that would be the next step.

A level's changes are kept in the roll-ups and folded at each read, so a month costs in proportion to them. A month with backfills in every hour reads one fold for each hour from the leader.
