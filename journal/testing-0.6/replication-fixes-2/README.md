# Replication's later fixes

Tested at fcce1a60 by a model, on real processes. Causes come from reading the code.

## 1. After `declare-current`, invoices do not wait while log time stands still (a gap in 1d7351e0)

**Class:** W.

Two machines come back from old copies of their disks. `declare-current` answers "Invoices so far wait for `confirm-restore --corrections`".
Log time then waits for `confirm-time`, as it does with no synchronized clock once the copies are ten minutes old, or one with a short lateness. Until then an invoice that had 200 events is `final` and sealed with 100,
`export` exits 0, and `status` names no doubt. The bug's file admits only "their first second".

**Promise:** "An old one can lose accepted events, so invoices then wait" (replication), and the command's own reply.

**Cause:** `Node` calls `DeclaredDoubt.recordSoon` only when the view changes, and no tick comes.

**Lead for a fix:** call it by a timer too. The flaw must then reach to the wall clock, since log time is still that of the old disk.

**Script:** `declared_disks_give_whole_invoices.py`: `expected: 200 billed, or the invoice held; got: 100 billed, sealed and complete`. RUNS1

## 2. A level's stop that `declare-current` lost is billed in all later invoices (a gap in 1d7351e0)

**Class:** W.

The same, but a VM's stop was lost. Earlier invoices wait. Later ones bill the stopped VM, `final` and sealed, though nobody has run `confirm-restore`.

**Promise:** P40, "Every span after an incomplete one is incomplete".

**Cause:** `LevelHistory.doubts` and `Revisions.confirmLevels` skip each flaw that `awaitsWord`. That was right for a restore, whose era has its own doubt. `DECLARED_DISK` has none.

**Lead for a fix:** let that cause through both filters.

**Script:** the same with `--level`: `expected: 0 billed, or the invoice held; got: 80 billed, sealed and complete`. RUNS2

<!--finds-->
## Changed tests

These verdicts come from reading the diffs.

| Commit | Verdict |
| --- | --- |
| 517fe1e8 | Stricter in all four tests. |
| e867bd96 | `ExpectedDiffTest`, `LongMemoryTest` and `PostgresExpiryTest` are stricter. `HostileJobsTest` is as strict: 101 / 4 and 301 / 12 both give about 25 chances. `KeepingDataTest` allows duplicates up to `retried`, and checks every tenant's total, so no wrong bill passes. |
| dd03e5b1 | Looser, as P145 allows: exit 3 is run again for two minutes. Any other failure still fails. |
| 456a11d8 | No assertion changed. `ApplyFuzzTest` has 30 minutes for 5, and no limit on CPU in their place, which the message does not say. The `up()` after each Kafka test would also restart, unseen, a node that had exited by itself. |
| 02849bb1 | Sound. It allows one more term, only if the lead went to the assigned node from another. The other caller is unchanged. |
| 8afdd9c7 | Sound: closer to a real node, and no checker changed. A simulated node still never loses touch later. |
| aef809e8 | Stricter on invoices, levels and planted mistakes. **Looser on speed:** 200 seeds may use 30 s of CPU each within 30 minutes, where they had 5 minutes, so a general slowdown of five times passes. A limit on the batch's total CPU would close that. |
