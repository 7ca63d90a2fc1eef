# Long work: restating and auditing in the cluster

**The problem.** A restatement held its rows in pieces of 32 MB, and each piece had the logs compute its events again. So the log was read 7, 60 and 220 times for 1.5M, 10M and 31M rows,
and a month at 2M events/s would have taken 3 to 26 days. All of it lived in one HTTP call on one node. An audit held both sides in memory, and was refused at 16M rows.

## The design

| Part | Does |
| --- | --- |
| A **sweep** | Each log's leader computes one span once, on a thread and a worker that give way to live traffic. It adds the rows up through `RowSorter`, and keeps them in one file by range of buckets and window. |
| Pieces | The node that has the work takes a sweep's rows a piece at a time, and compares them with the ledger's as before. The logs compute the next sweep meanwhile. |
| `Work` | The ledger's root keeps the request, whose turn it is, and the place after the last whole sweep: its time, and how many slices and pages belong to it. |
| A **turn** | Its node sends a beat every 2 s. After 10 s of silence, the leader of log 0 takes the next turn. The ledger then forgets what was staged beyond the place, and takes no step of an earlier turn. |

`Recount`, which holds the rules of what is billed, only gets its rows from elsewhere. Drafts, passes and the swap are [as they were](revisions.md).

**Why a turn may use a newer cut.** A pass stages differences from the adjusted rows as it found them. If a cell has been adjusted since the pass began, the ledger has it marked as overtaken, and the next pass replaces what was staged for it.
If it has not, both cuts give the same rows. So no cut is stored.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who compares? | Each log's leader, for its own buckets; or one node | One node. A bucket's events lie in several logs after a split, a spread or a widening, so its rows must meet somewhere first. At 700 events a row, comparing is the smaller part. It is the limit once most rows differ: see below. |
| Is a sweep's file durable? | Replicate it; or compute it again | Compute it again. Every request names its whole sweep, so a new leader needs nothing from the old one. A failure costs about a minute. |
| Who runs the work? | Always the node on duty; or the one that was asked, with beats | The one that was asked. The duty moves with each rebalancing of leaders, and each move would cost a sweep. |
| How long is a sweep? | A fixed hour; or by its cost | By its cost: up to a minute or 1 GB of rows, and at most 32 times the last. A month of sparse windows would otherwise be 720 sweeps. A sweep of the retained log also reads on to the newest backfill, so the next is at least half as long as that tail, or the reading would be quadratic. |
| A dry run's sums | In memory; or as rows in the ledger | As rows, in parts that add up in any order. A later turn reads them back through `RowSorter`, and the tenants that move most are exact in bounded memory. `diff` can feed `ImpactSums` the same way. |
| The same request again | Refuse; begin anew; or join | Join, unless a later rival has come. The ledger notes the new request's time, or one that was held up could undo it. |
| A failure that may pass | Fail, as before; or try again | Try again for an hour. A job that keeps killing its worker gets 7 tries. |
| Before the third cluster version | Refuse; or keep the old way | Keep it, since commands must work during an upgrade. It is 20 lines, `Sweep.rereading`. |
| Mends | Sweeps too; or as they were | As they were. They are of one window's backfills, need up to three builds, and invoices wait for them, so they should not give way. |

## One tenant, and its events

A restatement or an audit of one tenant asks only the logs of its bucket, and the worker passes over other tenants' events. A node whose timeline has not reached the last tick that counts may have missed a widening, and asks every log.
A log has no index by tenant, so its entries are still all read. The archive's are sliced by bucket.

Each page of `events` began at a checkpoint, up to 15 s of log earlier. A page now goes on with the reading that filled the last one, and the next is made while this one travels.
I expected that to be all. It cut the bytes read by nine tenths, and the rate only rose from 62,000 to 160,000 a second over HTTP, on busy cores: parsing each event's members and writing them again was half of the rest.
A streaming generator still took 3.3 µs an event. Copying plain members as they were sent, after one pass of the parser to prove them whole, takes 2.6.

## Checks

`LongWorkTest` in the simulator takes random histories. It compares a dry run and a restatement whose nodes crash or freeze up to four times each with one call that reads the logs again for each piece. It does the same across a restore from the archive.
The simulator's operator and that of `chaos` start half of their restatements without waiting, and follow them through any node. Twelve planted mistakes begin with `work:`.

It found one bug before this landed. A node that had just started took the cluster for one of the second version, and answered 404 for work that had ended. It now answers 503 until it has the ledger's epoch.

## Figures

[`measure.py`](long-work/measure.py) sends events of 40,000 tenants, in windows of 2 s and 10 s. The large size has 24.8 million events and 3.6 million rows, so rows weigh a hundred times more than at full size.
The small one has 1.3 million events under 0.6, and 1.7 million now. Three newly started nodes and the command shared eight cores, beside three other such clusters on an otherwise idle machine.
Old and new ran alternately three times. One run of 0.6 passed its time limit, which also spoilt the restatements of the next. Times are the whole command's, of which 2 s are its start, a worker's, and a tick.

| | 0.6, small | Now, small | 0.6, large | Now, large |
| --- | --- | --- | --- | --- |
| `events` over HTTP, thousands a second | 61, 87 | 207 to 278 | 50, 85 | 292, 327, 403 |
| `events` by the command | 14, 17 | 50 to 59 | 22, 23 | 121, 147, 173 |
| Restating, no row differs (one run) | 2.5 s | 3.5 s | 16.9 s, 44 CPU-s, 18.8 GB read | 7.0 s, 14 CPU-s, 1.7 GB read |
| A dry run over HTTP, every row differs | 2.1, 3.6 s | 3.4 to 4.8 s | 31.1 s | 11.9, 15.2, 15.5 s |
| Restating, every row differs | 5.1 to 9.3 s | 5.4 to 5.7 s | 30.7, 34.8 s | 18.1, 20.5, 21.8 s |
| Restating one tenant | 2.3, 2.7 s | 1.8 to 2.5 s | 3.4 s, 1.4 GB read | 2.3 to 3.2 s, 0.4 to 0.5 GB read |
| Auditing one tenant | 2.0, 2.6 s | 2.0 to 2.6 s | 2.6 s, 0.5 GB read | 2.1 to 2.7 s, 0.2 GB read |
| Auditing a window of 10 s | 1.7, 2.1 s | 2.5 to 3.0 s | 2.2 s | 2.9 to 3.7 s |

- **The goal of 500,000 events a second for `events` is missed.** One thread writes a listing's JSON, and the command parses each page again.
- Restating took 1.7 million events for each CPU second of the whole cluster, with its rows. The goal was 2 million.
- **What fitted in memory before is now about a second slower,** an audit most of all, since both sides go through files.
- The script then rounded its totals before it doubled them, and so reported a difference of 1 that was its own. So the new code's totals were not checked in these runs. It now adds decimals, and they were exact in a smaller run.

## What stands in the way

- **Adjustments are staged and published by the ledger's root,** as JSON, one slice of 512 KiB at a time. So a restatement in which most rows differ does not get quicker with more nodes. Staging in shards needs adjustments that live in shards.
- **One thread compares.** Pieces are independent, so several could run side by side, but their slices must be staged in order.
- **Only leaders compute.** Leaders are spread over all nodes, so followers would help only one tenant's or one hot log's sweep. `NodeSweeps` would work on any replica; what is missing is a way to call one.
- **A steady backfill into a span whose sweeps take over 30 s** is not paused for the whole of a pass, and can make the restatement give up after 8 passes.
- **Silence is measured in log time,** so nobody takes over while that stands still.
