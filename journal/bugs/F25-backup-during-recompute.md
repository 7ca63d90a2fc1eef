# A backup during a recompute restored unsealed windows as sealed and empty

Found by the tester of the operator's tools, a model.

**How it showed.** Windows that were final and unsealed in the old cluster, with about 40 events, were sealed and empty in the new one.

**Cause.** The rule for a sealed window was written twice, and the backup's copy did not know of holds. A window that it took for sealed and did not find passed for empty.

**Fix.** `Sealing.isSealed` is the one rule, for `Progress` and `Era`, and an era stores the holds. Expiry and the proof for `--nothing-lost` use its lower bound, `Sealing.throughS`.

**Cost.** Backup format 3. A file that an earlier release took during a recompute lacks the holds, so [`restore` infers them](N-old-backup-during-recompute.md).

**Test.** `ProgressTest`.
