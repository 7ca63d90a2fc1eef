# Clocks that were all fast at the founding sealed the future

**Found by** the authors, who listed it as a known issue of 0.4.

**How it showed.** Three nodes were founded with clocks two hours fast, and then put right. Log time never goes back, so present events were too late for two hours.

**Cause.** The first tick needed only that the clocks agree. Machines from one image, with a hardware clock in local time, agree and are all wrong.

**Fix.** The first tick waits until a kernel calls its clock synchronized and that clock bears out the median, or until `confirm-time`. That one rule replaces two
([K7](K7-fast-clocks-seal-the-future.md)): a dispute by the slowest clock, and waiting for a founder that an earlier leader had heard. Neither can hold what the new rule lets through,
and it keeps nothing in a leader's memory, so a change of leader cannot undo it.

**`up`** confirms by itself, and only at the founding, since its nodes read the clock of the user who runs it. With `--clock-offset` it confirms that time plus the offset nearest to zero.
So shifting all clocks still founds a cluster at another hour, as tests of hour windows want, and shifting most of them far is still refused.

**Cost.** A founding by hand without systemd, as in containers, needs one more command, which `status`, `/readyz` and the log name. The trail of a local cluster begins with a `confirm-time`.

**Left.** A time server that lies. No node can know.

**Test.** `LogTimeTest.clocksThatAreAllFastAtTheFoundingBeginNoTimeUnderAnyLeaderUntilOneIsSynchronized`. Every system test founds through the confirmation where no kernel is synchronized.
