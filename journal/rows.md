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

TABLE

The simulator gives two of its five jobs a row of each aggregate. Of 40 seeds, 19 caught a `latest` that keeps the last arrival,
19 a time that is lost in storing, 16 a missing amount taken as a minimum of zero, and 20 a member counted each time.
