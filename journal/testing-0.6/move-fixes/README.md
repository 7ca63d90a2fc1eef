# The fixes of the S3 client, `confirm-restore` and the chart, at f1bc3cbf

The scripts need rig.py, moves.py and bucket.py beside them.

## 1. A jar in cold storage stops the archive of a running cluster

- Class: H. Promise: P76, P82. Regression by 4049baa8; by reading, 0.5.0 stops only after a restart or a new leader.
- Cause: `HistoryArchiver.sweep` clears `storedJars` every 64 cuts, and `Blobs.has` reads the jar. `status` warns.
- Fix: list the jars.
- Script: cold_jar_stops_archive.py (5 minutes), once: `expected: archiving goes on; got: it stops at cut 63`. It passes on 0.5.0. `--control` was not run.

## 2. After a move before `confirm-restore`, PostgreSQL refuses all history

- Class: O, a false refusal until the row is deleted. Promise: P133. Caused by 93145519, whose journal admits it for a loss.
- It needs a pass of the sink after the second backup, as a running sink makes. Without one it passed twice.
- Cause: `ObstacleSpans.list` stores the doubt as `uncorrected`, and `Takeover.keepFlaws` makes that lasting.
- Fix: a reason of its own.
- Script: sink_outlives_confirmation.py --move, once: `expected: {'m': 7}; got: ERROR: ... 1677-09-21 ... as was_uncorrected`. `--control` passed, but before that pass was added to the script. It passes with the fix.

## 3. At cluster version 1, `restore` claims a hold that is not there

- Class: W, the rest of K2. `RestoreCommand` says that invoices count as incomplete until `confirm-restore`, but `Restoration.doubt` does nothing before `upgrade finalize`. 0.5.0 said truly that there is no mark.
- Fix: print the old warning when the cluster is at version 1.
- Script: first_version_holds_nothing.py, once: `export` exits 0 with 7 for 107, also after `upgrade finalize`. `--control` was not run.

## What held

- idle_connections.py, with a mock and no TLS: closed connections cost nothing, and silently dropped ones 20 s, as in 0.5.0. The restore had 150 of 150.
- The doubt of corrections passes through a second backup and a move (410), and the third cluster's confirmation ends it.
- The chart renders all four values. Its default output is that of 0.5.0. It was not installed.

## Changed tests (by reading)

- The calls of `restoreAndConfirm`, and `confirm-restore` in PlannedMoveTest: as strict. No assertion changed.
- But every changed takeover test confirms before the sink runs, so none tests the filter in `Takeover.keepFlaws`.
- upgrade/run: confirms after any source, so it would miss a false doubt after an archive's restore. Slightly weaker, if it is given one.
- EveryReaderTest: stricter. LateAdditionInvoicesTest's `deploy stock`: set-up only.
- PlannedMoveTest (B17): stricter. SinkTakeoverTest: as strict. Both rely on the known gap that a copy of the file passes.
- Mover: as strict, as it confirms only without `--nothing-lost`. It does not require the doubt.
- AcceptedEvents: stricter, since identities must last through closed time.

## Seen, and leads

- Seen: `status` has no warning of an unconfirmed restore.
- Seen: until `--corrections`, `missed` reaches back to 1677, so `adjusted_totals` of 4 s windows fails with "too many windows to check". By the help's figure, minutes cost 3 s a query.
- By reading: until `--resends`, `Restatement.seemsMisspelt` lets a misspelt tenant pass.
- Not run: a cold `cluster` object; TLS, proxies and MinIO with the new client; mixed nodes; a restore that 0.5.0 itself made.
