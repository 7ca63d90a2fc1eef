# A slow candidate held its windows

**How it showed.** A candidate at 50% began to take 3 ms for each event. The guard rolled it back within 20 s, and had the base's rows for all of its windows.
They still stayed pending until an operator ran `rollback --recompute`, because only the owner's commits make a window final. A slow shadow that the guard had stopped went on using half of every core.

**Causes.**

1. The guard's verdict of slowness led to a plain rollback, which leaves open windows with the candidate's build.
2. A worker's thread queued the close of a run behind the entries that it had been fed. At 3 ms an event, a few megabytes are minutes.

**Fix.**

1. If the slow candidate has buckets, the same decision goes on with `rollback --recompute`, by that command's own rules. If those refuse, as for a log that is too short, the rollback stands and the trail says why.
2. A close now marks the run at once. Its thread skips the queued entries, and looks at the mark every 32 events within one. A run that has been marked makes no commit.

| Other option | Why not |
| --- | --- |
| Use the guard's repair, as for a difference | It needs a guard, so `--allow-diff` would be left out. And it goes ahead on a short log, which is right for wrong totals but would make merely late ones incomplete. |
| Make windows final from the base's rows, and let the candidate keep its build | A second way for a window to turn final, in the ledger and every shard. The candidate's late events would still need its build. |
| Interrupt the job's thread | A job may catch that, and the thread serves other runs. |

A candidate that throws or hangs is left as it was: `status` names the event, which an operator should see before the build is replaced.

**Measured.** Six nodes on six shared cores, 30,000 events/s, windows of 5 s and 30 s, one run each. The longest wait for a window to turn final, with the guard's own delay in it:
79 s in 0.6.0, ended by the operator's command, and 15.6 s now. Every total was exact in both.

**Tests.** `SlowCandidateTest` in core, the simulator and the system tests, and `RunnerTest`. The simulator's faults and `chaos` each have a candidate that turns slow.
