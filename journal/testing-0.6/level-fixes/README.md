# Tests of the fixes to levels and caught jobs

## Finds

### 1. A late start outlives its stop (W; caused by B60's fix; open)
P33: 0 ends a level. A stop is accepted, `patch` adds the level, and the earlier start comes late. The key bills for ever. `export` says "All windows are sealed" with no warning, and the later span's `usage` has no `ambiguous_keys`. Only `status` (for an hour) and the log name it.
Cause: `Undefined.definedAtNanos` lets the start hold, though the old build recorded no stop. The fix's author foresaw it.
Lead: the log has the stop. At such a patch, recompute the new levels' rows of unsealed windows; or make the key a level doubt, so that invoices refuse.
`late_start_bills_for_ever.py`: `expected: 0 vCPU-seconds after the stop; got: 64`. 0.5.0 and the control give 0.

### 2. An event with no value ends a sound job's level (W; caused by B58's fix; narrowed)
P33: no amount changes nothing. Jobs with 5 GB free, whole terabytes, or a throw on odd or huge values bill 16 for 96.
Cause: `JobCall.settleZeros` tried only 1 and 2^30, and stopped at a throw. It now tries nine rising values, and goes on after a throw. No list suits every job: a table of sizes with none of those values still fails.
`heartbeat_ends_level.py`. 0.5.0, the control and the fix give 96.

### 3. A trial value hangs a sound job (H; caused by B58's fix; narrowed)
P45. A job that counts up to its value is run with 2^30 for a heartbeat: "the job did not return within 10 s", and the version is stuck. Small values now come first. By reading, such a job still hangs on an explicit stop with no value, which is now tried up to 2^60.
`trial_value_hangs_job.py`. 0.5.0, the control and the fix give 176.

### 4. A caught jar's windows from before a planned move stay fit for an invoice (W; B66 by another road; open)
P44, and jobs.md: "Those that its jar has sealed, in that version or with those settings, are incomplete". `export` gives 5 for 1,005, while `status` says that v1's windows may lack additions.
Cause: `LateAdditions.addOwned` and `DoubtRules.sameJobAs` know only this cluster's epochs and builds.
Lead: keep each era's `JarBuild`s in the backup, and doubt matching owners of former eras.
`caught_jar_stays_trusted_after_move.py`: `expected: a refusal; got: 5`. The control refuses.

### 5. A waiting step ends levels in silence (W; B59 and K21 by another road; fixed)
P35. After `ramp set v2 100 --at T`, `patch v2` could drop the level: 0 for 64, with no warning or `--end-levels`.
Cause: `EndingLevels.objectionToPatch` looked only at present owners and shadows.
`waiting_step_ends_level.py`. The control and the fix give 64.

### 6. A sealed reply's `ambiguous_keys` changes (O; caused by B65's fix; fixed)
P22. A checkpoint forgets the ambiguity (`Step.carriedTo`). A reply now names only what every read folds.
`sealed_reply_drops_ambiguous_key.py`: `expected: the same sealed reply; got: another`.

## Held
- `check_restores.py`: a job with no levels restored by 0.5.0, then an upgrade, a patch with a late start, and two restores from archives in a row.
- `check_finalize_with_caught_first_job.py`: no lasting 503 after finalizing.
- `check_reads_under_late_events.py`: no 503 in 669 unsealed reads under steady late events, with one owner or two.

## Changed tests
- `LevelsAreIntegrals`: stricter. It excuses rows where it excused the invoice. A sound key that shares a row with a doubtful one is still unchecked.
- `SimulatorTest.levelsAreCheckedInManyOfSomeSeedsInvoices`: only its comment changed, but partly checked invoices now count, so its floor is a little easier to meet.
- `Operator`, `LevelsRig.rampTo`: as strict; they keep the old workload. No seed meets the new refusal.
- `EndingLevelsTest`, `LevelsInDoubtTest`: stricter.
- `RunnerTest`, `EventViewTest`, `PartlyRestoredTest`, `FakeNode`: as strict; signatures, shared code and new cases.

## Leads, not run
- Nodes of both releases side by side; a stuck owner; B62, B63, B67, B69, B70, K15, K18, K22, K32 and K52 were only read.
- `export` and the sink pass on no ambiguous key.
- A restore from an archive drops `JobVersion.replaced` and `LevelMeters.backlogFromS` (`RelivedControl`).
- A base may gain a level after a step to 100%, while it still owns the open large window (`objectionOfRamp`).
