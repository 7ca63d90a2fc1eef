# A mend outlived its log, and invoices waited (open)

**Seen.** Once, in `ChaosTest.aNodeThatStuttersGivesWay` at 08596fea. It broke RECOVERY, and no total was wrong. Nodes kept saying that they could not restate `6s/10:08:18`, since "log 0 is kept only from 10:08:20". Invoices stayed unsettled, so the run's last reads never ended.
The run keeps 15 s of log. It had patched `v1` with a level at 10:08:16 to 10:08:18, begun a guarded ramp at 10:08:20, and sent backfills throughout.

**Cause.** Not proven. `LogForMending`, `GuardedLog`, `LevelPatch` and `Mender` are as in 0.6.

- The likely one: a start from the seconds of that patch was backfilled just after the window had sealed. `LogForMending` keeps the log for a level's patch only until then, and learns of a later order only after the trim. That is the README's known issue of a start that is backfilled once the log is gone.
- The first guess was the guard, since the log began exactly at its start, inside that large window. But the candidate owned none of that window, so its repair should make no order for it. Rounding the guard's hold down was written, and taken back.

**What would fix it.** The log cannot be kept for every backfill that may come. An order whose log is gone could read the archive, and otherwise say at once that it needs `restate --abandon`.

**Test.** None yet. The test that met it is unchanged, so it can fail again by chance.
