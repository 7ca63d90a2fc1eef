# Two jars can declare one source for a level, and spell its keys differently

**Found by** a model, by reading.

**How it shows.** One build starts `vm-1` and the next stops `VM-1`, so the first bills for ever.

**Cause.** What a jar says of its fields is only compared. A guarded ramp compares the keys too, but `patch`, `ramp set` and `--allow-diff` compare no rows.

**Still open.** No fix was built. Checking the key against the declared field would refuse composite keys. Naming each stop that ends nothing would also name every event outside a `where`. The lead is to run both builds on the log's latest events before such a change.

**Test.** `LevelKeysTest`, which is expected to fail.
