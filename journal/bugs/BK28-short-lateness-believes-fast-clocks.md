# After all machines restart, clocks that are minutes fast are believed (open)

**Found by** the author of the rule, a model.

**How it showed.** With a lateness under 10 minutes, such clocks seal windows early, and present events are `too_late`.

**Cause.** `ClusterClock` takes any gap of up to 10 minutes for an outage, and `confirm-time` allows 15, whatever the lateness.

**Fix.** None yet. To the nodes, fast clocks and a reboot look the same, so the only fix is to wait: cap both at the lateness. A deployed cluster with a short lateness and no synchronized clock would then need an operator after every full reboot, who would have only that lateness to type the time in.

**Test.** `LogTimeTest.afterAllMachinesHaveRestartedClocksThatNobodyVouchesForSealNoPresentWindow`, which is expected to fail.
