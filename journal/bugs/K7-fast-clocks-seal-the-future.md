# Clocks that were fast after a full restart sealed the future

**Found by** the authors, who wrote it down as a limit; the tester of known bugs, a model, showed it on a cluster.

**How it showed.** All machines restarted with clocks two hours fast, as when the hardware clock holds local time. Two hours of windows sealed empty, and present events were too late.

**Cause.** With no witness left, any gap of up to 6 hours was taken for an outage.

**Fix.** Wall clocks alone now cross 10 minutes: less than the default lateness and any time zone's offset, and more than a reboot. Up to 6 hours needs one kernel
that calls its clock synchronized, as `timedatectl` reports, or else `confirm-time`.

**Cost.** After all machines were off for over 10 minutes, ingest waits for NTP. Without systemd it waits for an operator.

**Why 10 minutes.** Waiting loses nothing: senders keep their events, and one command ends it. A sealed future cannot be undone, and refuses present events for as long as the clocks were off.
Any limit above the default lateness lets that happen, and a hardware clock in local time is off by an hour or more.

**The kernel's word.** In systemd's source, `NTPSynchronized` is what `adjtimex` gives: a largest error under 16 s, or in older releases no `STA_UNSYNC`. So it holds for any NTP client, and is false after a boot until one has set the clock.
`timedatectl show` came with systemd 239. Before that, and in a container, the call fails, which counts as "no".

**At the founding,** two fast clocks of three decided the time. To the nodes that looks exactly like one slow clock. Now the first tick waits up to 3 s for every founder's clock. If one is over 10 minutes
behind the median, and no synchronized clock bears the median out, log time does not begin until the clocks are put right or `confirm-time` is run. That command is obeyed before it is logged, since nothing can be logged before the first tick.
Starting from the slowest clock was the other way, but one clock in 1970 would then found the cluster there.

**A gap in that.** The dispute was only in one leader's memory, as a tester of the fix, a model, showed. Now a founder that any leader has heard must be heard by the present one too.

**Left.** Clocks that were all equally fast. [The rule that ended that](R5-all-clocks-fast-at-founding.md) replaced both rules for the founding.

**Tests.** `LogTimeTest.afterAllMachinesHaveRestartedClocksThatNoKernelVouchesForCrossOnlyMinutes` and `mostClocksBeingFastAtTheFoundingSealsNothingAndTimeBeginsOnceTheyArePutRight`. No test runs the real `timedatectl`.
