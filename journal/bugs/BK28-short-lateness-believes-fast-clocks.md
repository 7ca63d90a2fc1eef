# After all machines restarted, clocks that were minutes fast were believed

**Found by** the author of the rule, a model.

**How it showed.** With a lateness under 10 minutes, such clocks sealed windows early, and present events were `too_late`.

**Cause.** `ClusterClock` took any gap of up to 10 minutes for an outage, and `confirm-time` allowed 15, whatever the lateness.

**Fix.** To the nodes, fast clocks and a reboot look the same, so they must wait. Both limits now end at the lateness. They stay at least a minute, since no reboot or operator is quicker. So a lateness under a minute is still exposed to clocks that are less than a minute fast.

**Cost.** With no synchronized clock, a reboot of all machines that outlasts the lateness needs `confirm-time`.

**Tests.** In `LogTimeTest`, `afterAllMachinesHaveRestartedClocksThatNobodyVouchesForSealNoPresentWindow` and `theRightTimeDoesNotConfirmClocksThatWouldSealPresentWindows`.
