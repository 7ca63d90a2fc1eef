# Events that got `too_late` left the list, and `late bill` exited 0

**Found by** a reviewer, a model, by reading.

**How it showed.** In a test, 25 runs of 4 MB were refused at once. All got `too_late`, and only those that fitted the queue were listed. A sender drops a refused event, so the others could never be billed.

**Causes.** Five ways to exit 0 with usage unbilled:

| Way | Fix |
| --- | --- |
| What did not fit the queue before the disk was only counted. | A run is queued whole or gets `unknown`. |
| A peer that was too busy counted as a second copy, so one missing node could hide an event. | Only a copy on disk counts. |
| A full store drops its oldest, and `late bill` only printed a note. | It exits 3. `backup` notes it too, so `restore --nothing-lost` needs `--drop-late`. |
| Only the node that refused an event counted its drop, so the count left with that node. | Each copy is counted. |
| Events that may have counted stayed listed. | It exits 3. |

**Why a full store still drops.** To answer `unknown` instead would lose nothing, but only `late bill` makes room, and it cannot bill what may have counted. Until then every sender
with one late event would retry for ever, the Kafka source would stop, and present events would turn late behind it.

**Why `--give-up N` takes a number.** The counts never fall, so without an option a nightly job would fail for ever. A bare flag would hide the next loss. The number must be exact.

**Cost.** In a flood, late events get `unknown` and are sent again. So can part of one request that brings a node over 4 MiB of them, until it has been [sent a few times](N-large-late-request-never-answered.md).
`dropped` also counts events that were billed before their file went: a store cannot tell afterwards.

**A wrong first try** let a peer leave 32 MiB unanswered, so that one large request would get all its verdicts. In a flood, copies then timed out after the work was done, and present events waited behind them.
Now the limit is 4 MiB as before, and a run that no peer has room for is not written here either. Those two were not timed apart. With 150,000 late events a second offered to three nodes, on a busy shared machine:

| | Verdicts a second | Present events' ack p99 |
| --- | --- | --- |
| 0.4, which did not keep all that it refused | 118,000 | 3.2 s |
| The first try, three runs | 30,000 to 44,000 | 16 to 19 s |
| Now | 54,000 | 2.8 s |

**Left.** The count is gone once all three disks that held an event have been replaced.

**Tests.** In `RefusalsTest`, `inAFloodEveryEventThatIsToldThatItIsTooLateIsListed` and `aLateEventIsNotRefusedWhileTheOnlyOtherNodeIsTooBusyToKeepIt`. `RefusalStoreTest`, `LateBillCommandTest`, `BackupCommandsTest`.
