# Hostile jobs

**Problem.** In release 0.2 a job that called `meters.add` from a `parallelStream` stopped every node, at every start. The
threads raced in the worker's reusable encoder, the node passed the commit on unread, and the ledger read rows only later,
when it had time. The first attempt to reproduce it failed: 200 parallel additions an event broke the worker's table so badly
that it threw, and the version was merely stuck. Eight additions an event left a crash loop within seconds, as shadow and as owner.

## Threads

| Option | Verdict |
| --- | --- |
| Throw if the caller is another thread | A parallel stream sometimes runs all on the caller, so the job would pass its tests and stick later. Reading the event races too. |
| Queue other threads' additions for the worker's | An addition that comes after `process` has returned would go to the next event's tenant, in silence. |
| **One small object for each event, with every method synchronized** | Chosen. Any thread works, and a late use is told exactly. |

Only jobs from a jar get it, and the test kit uses the same class. With [`MeterCost`](rows/MeterCost.java), on a machine with
twice as many busy threads as cores, `addAsSent` from a jar took 37 and 37 ns an event against 34 and 38 before. Adding by name took 100
and 123 against 90 and 92, which includes the new search for lone surrogates.

A late use poisons the build for good. By reasoning, a retry would be worse than useless: a replay outruns the job's
other thread, and would commit totals without its additions.

At first the worker noticed it only at its next commit, and forgot it when it restarted. An operator who restarted the node
cleared the only sign of a wrong total, and a backfill's or a restatement's worker had no next commit. Now the call tells the node
before it throws, and the node keeps the build's name in its data folder. The patch says that sealed windows need restating.

What is guaranteed is that a late call never counts, always throws, and leaves its version reported as stuck until a patch. Windows
that sealed before the call do lack it. The report lives on one node, so it is missing while that is down, and is lost with its disk.

**Holding a seal while the job can still reach the event** would close the gap, at no cost for each event: a phantom reference to one token
for each tick would tell. It was not built. A job that only leaves its last event in a field, which works today, would stop its windows whenever traffic paused.

Clearing an interrupt would let that job work. It is stuck instead, since a job that was interrupted has most likely dropped some work.

## The check

The node reads every row of every chunk before the append, on the thread that reads the worker's pipe. The commit is then marked
as checked, in a spare bit, so that three replicas need not read it again.

An unmarked commit is from an earlier release, and each replica reads it at apply. That check is deliberately looser than the
node's: it refuses only what a table cannot take. A strict one would refuse commits that the old release applied, and a
replica that replayed one would then disagree with a replica that had it in its snapshot. A refused commit leaves the cursor
where it was, so the worker makes it again. Both crash-looping folders then started, and reached exact totals.

Not covered: well-formed rows in which the old race lost an addition, which need `patch --recompute`.

## A malformed amendment in a snapshot

Release 0.2 stored a waiting amendment unread. Its own classes showed that this can happen, and how rarely. The rows must be late for
every window size, or it read them at once and died. Some cursor must also lag, and a snapshot must fall in between.
`MalformedSnapshotTest` has a snapshot that it wrote. By then the cursor has passed the commit, the commit's other rows are in open
windows, and nothing says which partition it came from. Replicas snapshot at different times, so another may have the commit only in its log.

| Option (only the last was built) | Verdict |
| --- | --- |
| Call the snapshot damaged, and copy a peer's | If all three have it, all three drop sealed history. |
| Leave the rows out, hold the window, and ask for `patch --recompute` | A replica that replays the log refuses the commit, so the two need different commits next, and one waits for ever. |
| Find the partition from the rows' buckets | A tenant has up to four. |
| **Take the lane's cursors back to before that tick, in every partition** | Chosen. Its waiting amendments are dropped and made again. Up to where a cursor had been, only amendments count. |

A replica that meets such a commit in its log does the same, so both ask for the same commits. It needs the input log from that tick on. The test runs the
ledger alone: no whole cluster has been started from such a folder.

## Deaths

A worker names the event when it can. Otherwise it sends its last words, or the node goes by the exit status. One death by a signal
blames nobody, since it may be an operator's or the kernel's. Naming the event of a `Runtime.halt` would take a write to shared memory for
each event, or a slow second run; neither was built.

## Limits

A fixed limit on a commit's rows would let one tenant stop the stock job, and no patch could free it. So the limit is on how
far a job multiplies its input: 1,000 rows for one event, and 500,000 plus 20 an event between flushes. Both are checked after
`process` returns, where the job cannot catch the exception and go on with part of its additions.
