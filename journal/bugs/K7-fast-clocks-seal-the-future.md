# Clocks that were fast after a full restart sealed the future

**Found by** the authors, who wrote it down as a limit; the tester of known bugs, a model, showed it on a cluster.

**How it showed.** All machines restarted with clocks two hours fast, as when the hardware clock holds local time. Two hours of windows sealed empty, and present events were too late.

**Cause.** With no witness left, any gap of up to 6 hours was taken for an outage.

**Fix.** Wall clocks alone now cross 10 minutes: less than the default lateness and any time zone's offset, and more than a reboot. Up to 6 hours needs one kernel
that calls its clock synchronized, as `timedatectl` reports, or else `confirm-time`.

**Cost.** After all machines were off for over 10 minutes, ingest waits for NTP. Without systemd it waits for an operator.

**Left.** Two fast clocks of three at the founding still decide the time. To the nodes that looks exactly like one slow clock, which must move nothing, and
before the first tick no command can be logged to settle it. Preferring a synchronized clock there has not been tried.
`system-tests/known-issues/fast_clocks_at_the_founding.py` shows it, and is expected to fail.

**Test.** `LogTimeTest.afterAllMachinesHaveRestartedClocksThatNoKernelVouchesForCrossOnlyMinutes`. No test runs the real `timedatectl`.
