# Ordinary mistakes, tried again

After the fixes for hostile jobs, many rows, fast clocks and wrong invoices, a model that had written none of them played
sender, job author and operator. The clusters had three nodes of `-Xmx512m`, and ran several at a time on a shared machine,
so the delays below are rough. A bystander tenant sent 50 events a second, and its 10 s windows were timed and added up.

## What held

| input | result |
| --- | --- |
| 14 million UUIDs in `type` in 70 s; the same in `subject` | All accepted. The bystander's windows were at most 0.2 s late. |
| 30 stalled readers of that window, then a read of it (1.7 GB) | Exactly 14,020,000 rows. One bystander's window was 2.6 s late. |
| 1,840 early events of 100 KB; 976,000 of 1 KB, 70 s ahead, for 170 s | Exact, and on time |
| 15 misbehaving jobs as the owner, and 4 as shadows | Each worked or was stuck with its cause. All but one were exact after a patch. |
| All clocks 10 years ahead, then a year back; two of three 2 hours ahead | A warning, and exact windows |
| 116,000 events of random shapes, with a job that gave back what it saw | No difference, but that `value` is always a plain `BigDecimal` |
| 88 odd bodies, amounts and tenants over HTTP, and 37 odd events from the Java client | Each was billed, refused by name, or `without_value`. |
| Floods of new sources, new keys, invalid events (4.4 million) and late ones (3 million) | The bystander was at most 0.3 s late. |
| A guarded candidate that is wrong on rare late events, or drops rare ones; one node or all killed just after | Every tenant's sealed total was exact, in both sizes. |
| Backfill, restate, backfill and restate twice more, for all five aggregates | `usage` and `export` agreed with the arithmetic at each step. |
| 31 days in Kolkata with events on both edges, all backfilled | `export` (16 s) and `usage` (23 ms a tenant) were right in all 150 rows. |
| Folders in which 563aaad had run out of heap, by UUIDs and by early events; one with a racing job stuck | Each opened at the same heap, with exact totals. The job's crash loop did not come again in 1.1 million events. |
| `chaos` with all 22 faults, now with hostile jobs and backfills | Every promise was kept for 155,378 events and 1,998 backfilled ones. The longest wait for an ack was 9.8 s. |

## What broke

| input | got | fix |
| --- | --- | --- |
| A job throws on a backfilled event, and the month is exported | Exit 0 and "All windows are sealed", without events that had been answered `adjusted` | `export` and `sink postgres --once` ask each log's leader for its backlog. |
| A job adds 3 s after `process` returns, and gets a plain `patch` | Its events were billed as nothing. | Such a patch recomputes. |
| A backfill with the time `0001-01-01`, which is an unset one in Go | `adjusted` into 1677. That used up the identity, so no correction could be billed. | It stays `too_late`. |
| Eight meters by a URL of 1 KB, at 15,000 events/s | The stock job ran out of its 1 GiB again and again, so all windows stayed pending. | A worker spills rows to nameless files. |
| Tenants and meters of 1 KB that never repeat | Two nodes ran out of heap within 15 s. | See below. |
| Java 25 | Eight lines of warnings in each node's log | Two JVM options that Java 17 accepts too |

**The backlog.** I first wanted to hold `adjusted` back until the ledger had the adjustment, which would also cover `usage`.
But a resend's `duplicate` would have to wait too, and a source that always backfills would then stop behind a stuck job.
So readers that make invoices ask instead. `usage` asks too, but only the logs that can hold its tenant, and only for a reply that would say
`sealed`. It answers 503, since "pending" after "sealed" would be a read that goes backward.

**The spill.** Committing early would be simpler, but the log alone must decide what a commit covers. A patched build
makes other rows, would commit at other ticks, and so would count events twice or never.

**The long names** took three tries. The first heap dumps showed each log's dictionary of names at up to 40 MB. Its limit
was 32 MiB of text whatever the heap, so it now shrinks with the heap. The nodes died all the same, and with only about 250 MB live. A heap
of 512 MiB has regions of 1 MiB, and G1 gives whole regions to any array of over half of one. Most of the live arrays were
blocks of 0.5 to 0.9 MB. With regions of 4 MiB the nodes took 2.6 million such events in a minute, and stayed up. I did not try
the larger regions without the smaller dictionary.

## A limit on long names

The nodes now stayed up, but a tenant that made rows faster than the ledger could sort them delayed all windows. So each
log's leader takes 64 MiB of one tenant's different long series names a minute, and answers `unknown` to the rest (`LongNames`).
It looks only when a series has no number. One tenant sent a new meter of 1,000 bytes in every event for 60 s, once for each row:

| | sent | accepted | the bystander's windows |
| --- | --- | --- | --- |
| Before | 4,850,000 | all | 11, 35 and 50 s late; the other four were still pending 45 s after the flood |
| After | 5,497,000 | 85,598, and its windows held exactly those | 0.1 s late, and exact |

I only reasoned about the other designs:

- Counting the bytes that the dictionary defines is simplest, and wrong. A small heap's dictionary holds a few megabytes, so a
  tenant with 100,000 meters is numbered anew all the time, and would be charged for its rate of events. A table of 4 MiB remembers
  which names the minute has counted. Only a log in which some tenant has passed 4 MiB has one.
- Counting every name would add work to each renumbering of an ordinary load, and would refuse the UUIDs above, which harmed
  nobody. Names of up to 128 bytes are free, so the flooder's ordinary meters go on counting too.
- A count for each bucket needs no table of tenants, but makes the flooder's neighbours wait. The leader counts the 4,096
  tenants that brought a long name last.

A name that is held back gets no number, so it takes no room in the log, and its resend is judged again.

## A limit on rows

Dimensions and short names passed that limit, and only a job knows what rows an event makes. So the worker counts each tenant's new rows, and tells the
log's leader when they pass 128 MiB between two flushes (`RowFloods`). The leader answers `unknown` to that tenant alone. Below 16 MiB in all, counting is one addition for each 32 KB of rows.

[`flood-of-rows.py`](row-store/flood-of-rows.py) sends 15,000 events/s for 60 s, into eight meters by a URL of 1 KB. One run each, on a busy machine:

| The tenant waits | Accepted, of 900,000 | The bystander's six windows, s late |
| --- | --- | --- |
| until the next flush | 690,509 | 15, 22, 32, 40, 46, 54 |
| **until the ledger has that flush, or for 60 s** | 211,125 | 9.4, 0.1, 0.9, 1.1, 1.0, 3.0 |
| The same, in a later build | 225,000 | 5.8, 0.3, 0.1, 0.2, 0.9, 0.0 |

The first try failed because a worker that is sending a long commit computes nothing, and so reports nothing. The hold lapsed, and the next
flood was in the log before the worker saw it. The first window is still late: a cold worker is slower than the flood. Counting commits on the node would
need no word from the worker, but would learn of a flood only a whole flush later. It was not built.

## What remains

- Rows from ever new tenants have no limit. Many tenants that each stay under the limit can still delay all windows.
- A sender that stays past either limit falls behind. What then passes `lateness` is `too_late`, and needs a backfill.
- A job's late addition can still be lost if its window seals first, or if its worker restarts before the patch and the job does not do it again.
- In PostgreSQL, `adjusted_totals.value` is null where a backfill merges into a `latest` or `distinct` row. `export` and `usage` have it.
