# Three stalls beside a dead member

Models that wrote none of the code found them, on three real nodes. Nothing was lost in any.

## A full disk kept a member out

**How it showed.** Kill A, wait 16 s, fill B's disk to the last byte, and start A. The cluster took no events until B had room. Release 0.4 went on.

**Cause.** [Taking A back](../vote-out.md) needs B to store its withdrawal, and to tell C. B could write no file, and with its log closed it answered no question.

**Fix.** A pledge has a file of its own, with its withdrawal stored beside it beforehand, so withdrawing only deletes. A replica without room withdraws when A calls it, and says so while it is closed.
One with a full disk misses nobody, so that its partner makes no pledge that it could not answer.

**Turned down.** Overwriting in place needs room on a file system that copies on write, and a ballast file goes to whoever filled the disk. Withdrawing only in memory looked safe, since
the gate bears an old disk. But the simulation breaks the pledge with it: that disk is then old without having had a fault.

## A reboot waited for a full disk

**How it showed.** The same, but A had lost power. Its gate needs B's report.

**Fix.** A closed replica reports the term and the entry of its boot record, which are all that it has promised.

**Wrong first try.** The simulation stalled in 8% of its seeds. A replica that had only been killed took its floor from that report too, and nobody else had B's last entry. A proven disk now ignores it.

**Tests of both.** `VoteOutTest.aMemberThatReturnsStandsInForOneWhoseDiskIsFull`, and `VoteOutSimulationTest.aFullDiskLosesNothingAndKeepsNobodyOut`, which passed 8,000 seeds.

**If B has itself started on that disk,** it has opened no log, and its record is unproven or gone, so A still waited. `LogEnd` now reads the last entry and the members from B's files, which needs no room.
B reports those and its stored term, just as a replica does that has opened its log and waits at its own gate. Files with a gap, or that end before the record's entry, give no report.
Opening the log without room was turned down: Ratis and each machine write files as they start.
The tests are `VoteOutTest.aRebootGoesOnBesideAPeerThatHasStartedOnAFullDisk` and `LogEndTest`, and the simulation's replicas now report so too.

**If only the full disk has some entry,** a reboot still waited for room, [until 0.6](BK57-entries-only-on-a-full-disk.md).

## A damaged segment of identities stopped a log

**How it showed.** Cut A's power, and wait until the others have trimmed. Flip a bit in an `ids-*` file of C's snapshot, and restart B with an empty disk. The log stayed stopped after A returned.

**Cause.** C has the only copy of what A missed, and [unlike an index](damaged-index-stopped-a-log.md) a segment cannot be made again. C would [make do](../last-good-copy.md) with it, but gave it to nobody, and alone it commits nothing.

**Fix.** A leader that makes do passes its snapshot on, with its damage. The receiver keeps its older one on the disk. A ledger's replica that has a snapshot declines, since the leader may mend its own from that.
The same faults then stopped the log for 15 s, and the clients' record held.

**Cost.** No replica is `current` until the file expires.

**Test.** `LastCopyTest.theOnlyCurrentSnapshotIsCopiedWithItsDamageIfMachinesCanBearThat`.

**Left.** A segment that has no index yet is read whole when a store loads, so damage there still stops the log: `DiskIdentityStoreTest.aSnapshotWithADamagedSegmentThatHasNoIndexYetCanBeLoaded`.
Skipping the block would count resends of its events twice. Failing only the look-ups that meet it, as with an index, would not help: a small file has 256 blocks, and with no filter
one new event in 256 meets it, so nearly every batch would fail. A page of parity for each file would mend one bad sector, and was not built.
