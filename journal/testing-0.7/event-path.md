# Testing the new path of an event

Release 0.7 changed how an event is [scanned and stored](../blocks-from-the-gateway.md), and how its entry is
[written and committed](../one-loop-for-an-entry.md). These tests tried to make that lose an event, count one twice, change a value or hang.
Expectations came from the manual, and from a running 0.6.0. **No wrong result was found.** Two gaps in the tests were.

The scripts are in [`event-path/`](event-path). Run them from the root of a built checkout, with a built 0.6.0 in `$OLD`. All ran on five
crowded cores, so they say nothing of speed. The code changed meanwhile: A is commit 191d304d, B is ebe75ed5, and C is a7b1d707, whose leaders judge rows in place.

## What held

| Script | What it does | Runs |
| --- | --- | --- |
| `decode_as_before.sh` | Takes bodies from JSON to a stored block and back, with the jars of each release. Events keep to a layout and now and then just miss it, in an id, a key, a number, a time or an escape. Small bodies also come damaged or cut short. | 555,000 events, each at cluster versions 2 and 3: the same text, amounts, fingerprints and refusals. One seed on A, three on B, one on C. |
| `as_before.py` | Sends such events to a cluster of each release, also gzipped, repeated, parked, late, backfilled, 100,000 at once, and by the Java client. Compares verdicts, totals, a hash of what the job sees, `events`, `late`, `refused` and adjustments. Then audits, and resends everything. | Kills and freezes (A, C). A roll from 0.6 with two nodes stepping back, and `finalize` under load (A). Three zones (B, C). Growth to six nodes, with a split, a widening and relays (B). Twelve logs with a spread of 3 and two ledger shards (B). All but the last ended with a restore of the archive. |
| `extreme_runs.py` | Thirteen shapes that make a block large or varied, such as 15,000 new keys in an event, through each node. | B |
| `first_copy_wins.py` | Each identity twice in a request, with other amounts. | 524 requests on C |
| `zeroed_tails.py` | Turns accepted entries at the end of an open log into zeros. With one copy damaged and one behind, nobody led until the sound one was back. With all three damaged, `status` named the loss and windows stayed pending. | A: `one kill`, `one power` and `all kill` |
| `disk_storm.py` | Power cuts, full disks and hung disks on one to three real file systems, under small requests. | A: 13 faults, 76,174 events, exact |
| `switchyard chaos` | | Seed 701 with every fault on B: 709,676 events. Seed 702 with six faults on C: 211,949 events. |

The eleven scripts of earlier bugs in replication and identities hold on A. One of them first proved nothing, since the file that it damages did not exist in that run.

## Differences that were no bugs

Each failed a first version of `as_before.py`, which now allows exactly this.

- 0.6 keeps a late event listed after another copy has counted. 0.7 [takes it off](../late-events-stay-billable.md).
- Once, `events` had `data` at another place among an event's attributes. By the code, the parser puts it last and the scanner leaves it, in both releases.
- Once, 0.6 accepted the later of two identical copies in a request. `Repeats` orders only copies that differ. That led to `first_copy_wins.py`.

## The tests that the redesigns changed

| Test | As strict as before? |
| --- | --- |
| `EventBlockTest`, `BlockSplitterTest`, `IdFormsTest`, `WideLookupTest`, `PackingTest`, `ParityTest`, the simulator's client | Yes. They keep their assertions, and cover both forms or versions. |
| `PackedRunTest` | Yes. Its bound is now on a run's weight, which is the length that it had before. |
| `GoldenEventsTest` | Yes. The old golden block is kept to the byte, and is still read. A block written at version 2 has other bytes than 0.6 wrote; the roll above shows that 0.6 reads such blocks. |
| `ListMachine`, `LogWriterTest` | At first not: they no longer ran a machine without a loop, as control and the ledger are, or a log without zeros ahead. Commit 66c44af6 put both back. |
| `TestCluster`, `chaos` | Not on C: every node sent blocks, so neither ran the default of one zone, where a gateway sends rows to another node's leader. Since commit 63e9a94b, odd nodes send blocks and even ones rows. `as_before.py kills` ran that default, and it held. |

## Not tried

- Rates above a few thousand events a second for long, more than six nodes, TLS, and an archive in S3.
- The roll from 0.6, growth and `extreme_runs.py` on C.
- `chaos --upgrade-from`, and a disk that is steadily slow.
- These scripts have not been shown a planted mistake.
