# Rows

**Problem.** A row was a tenant, a meter, a count and a sum, at fixed offsets. It had to tell a missing amount from a zero, hold
dimensions and four more aggregates, and be subtracted for corrections. Stored rows had to stay readable, and sums as cheap.

## One format, of which old rows are a case

Blocks of rows carry no version, and are cut and joined freely in commits, snapshots, history and backups. A version would have had
to travel with each. So the new parts use bytes that an old row cannot hold:

- The aggregate and dimensions follow the meter's name behind `0xFE` and `0xFF`, which UTF-8 never has. Hashing, sorting and
  equality of series needed no change, but for ranking those two bytes first.
- `without_value` and the time of a latest amount stand before the amount, behind a tag that no amount begins with.

In the table, a word for `without_value` in every row would have cost about a tenth more memory. Only rows that need it have it, and a
row that comes to need it moves once.

## Distinct

| Option (reasoned, not built both ways) | |
| --- | --- |
| A set inside the row | A row has no bound, so chunks, spilling and pages each need a second path. A set cannot be subtracted. |
| A sketch | Not exact. |
| **A stored row for each member** | Chosen. Readers join neighbours in sorted order, with no memory. A member's count can be subtracted. |

It repeats the tenant and meter for each member: 84 to 93 bytes in the table. A comparison goes member by member, so two versions
with equal counts of different users differ, as their monthly counts would.

A largest, smallest or latest amount cannot be subtracted, so a difference carries it with a flag that says to replace.

## A missing amount in a job

Jobs already call `add(event.value().multiply(rate))`, where a missing value is a zero. Counting every zero of such an event as
missing would mislabel a true `tokens: 0` that the job read from `data`. So a zero is missing only once the job has read `value()`.

## Cost

[`MeterCost`](rows/MeterCost.java) gives one thread's CPU time for a million events with three fields of `data`, as the median of nine
rounds in one JVM. The machine had about as many busy threads as cores, and repeated runs differed by up to 30%.

| Meter | Worker, ns an event: 100 tenants | 400,000 | Ledger, ns a stored row: 100 tenants | 400,000 | Table, bytes a row |
| --- | --- | --- | --- | --- | --- |
| As sent, release 0.2 (three runs) | 37-40 | 67-99 | 69-79 | 120-138 | 75 |
| As sent (three runs) | 36-38 | 72-84 | 71-78 | 111-126 | 75 |
| `sum` of a field | 844 | 1,794 | 75 | 140 | 75 |
| `max` | 1,022 | 1,846 | 71 | 131 | 75 |
| `min` | 943 | 1,817 | 61 | 129 | 75 |
| `latest` | 990 | 1,810 | 83 | 147 | 101 |
| `max` by 4 regions | 1,239 | 1,969 | 77 | 149 | 81 |
| `distinct` of 50 users | 1,309 | 1,811 | 72 | 141 | 84 |

The aggregate hardly matters: a defined sum costs about what the others do. Adding by name with no `data` took about 110 and 820 ns, so
parsing `data` is about half or more, and most of the rest with many tenants is a look-up that nothing prefetches.

A wrong guess: that writing each worker cell through the reusable `RowState` was free. With 400,000 tenants it took 90-97 ns an
event beside 75-86 for release 0.2. Plain cells are written directly again.

The simulator gives two of its five jobs a row of each aggregate. Of 40 seeds, 19 caught a `latest` that keeps the last arrival,
19 a time that is lost in storing, 16 a missing amount taken as a minimum of zero, and 20 a member counted each time.
