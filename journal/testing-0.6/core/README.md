# The core: storage, membership, zones and identities

Found at fdd59754 by a model, on real processes. Causes come from reading the code. The scripts use `machines.py`, and take one to four minutes each.

## 1. One bad bit in the sealed history's MANIFEST empties sealed invoices, and spreads

**Class:** L and W. With most other bits, H.

One bit goes bad in `sealed/db/MANIFEST-*` on one running node. The next snapshot copies the file, and vouches for it.

- In a record's length, RocksDB takes it for the end of the file. After a plain restart, every window that was stored since is `final`, `sealed` and empty whenever that node leads. `export` exits 0, and `status` has no warning.
- `--spread`: the other two machines get new disks, one at a time, each until `caught_up`. They copy that snapshot, and then no replica has the windows. By reading, a drain or a rebuild copies it too.
- `--any-bit`: elsewhere in the file, the node exits with 70 at every start, and is never mended. So does a node that has copied from it. With `--spread`, one node of three was left.

**It takes** one bad bit on one node, and a restart. The silent form needs a bit of a length, in a record since the last compaction.

**Promise:** P1, P8, P22 and P96. "A file is checked before it enters a snapshot, by a node that receives it" (replication.md, Damage).

**Cause:** `RocksSealedStore.check` reads only `.sst` files. `snapshotTo` copies the live MANIFEST, which RocksDB never reads again while it runs, and `Snapshots.describe` sums the damaged bytes.
`SealedHistory.read` takes a window with no header for an empty one. In the loud form, `Restorer.run` finds the snapshot intact, and `RatisReplica.restart` ends the process.

**Lead for a fix:** write a count of writes into the store and into the ledger's state. Open each draft read-only and compare the two, and do so at each restore. Take a snapshot that cannot be opened for damaged.

**Script:** `damaged_manifest_empties_sealed_windows.py`: `expected: 1000 billed, 3 nodes run; got: 0 billed, 3 nodes run`.
The default showed in 2 of 2 runs, `--spread` in 2 of 2, and `--any-bit --spread` in its one. `--control --spread` passed. A first try of `--spread` did not show it, probably since the young log had not been trimmed; the script now changes the leader first.

## 2. Nothing checks that a node's charter is the cluster's

**Class:** W and L.

- **One node's copy differs.** A tool that holds JSON numbers as doubles (jq 1.6, JavaScript) rounds `fingerprint_key_*`; the script rounds them in that way. Or one bit of the file goes bad (`--bit`). The node joins, with no warning.
  Once it leads, unchanged resends are `accepted` again: 180 invoiced for 90.
- **The operator edits a setting.** `lateness_s` is raised, with a rolling restart. A sealed invoice of 1,000 then reads 0, `final` and unsealed. A late event is `accepted`, and is in no total once the window seals again: 1,000 for 1,005.

**It takes** an operator's slip, or one bad bit. cli.md says that `init` fixes the settings for the cluster's life, but nothing refuses a change, and "What is not survived" does not list it.

**Promise:** P1, P10, P21 and P22.

**Cause:** `CharterFile.read` checks no sum. `Node` shows peers only `peerSecret`, and `ControlFolder.Owner` keeps only the cluster's id. Followers store the leader's fingerprints (`PartitionState.remember`), and look up under their own key once they lead.
`RocksSealedStore.put` passes over a window's second sealing in silence.

**Lead for a fix:** put a digest of the settings, key and first job into the charter, `owner.json` and the peers' hello, and refuse a mismatch by name. Write 64-bit numbers as strings.

**Scripts:** `changed_charter_counts_twice.py`: `expected: 90 events invoiced; got: 180 events invoiced`. Each form showed in its one run, and the control passed.
`edited_lateness_empties_sealed_windows.py`: `expected: ((1000, 'final', 'sealed'), 1005); got: ((0, 'final', 'unsealed'), 1000)`. 2 of 2 runs, and the control passed.

## 3. After `declare-current` on sound disks, a partner that returns loses sealed usage

**Class:** L.

n3 is voted out, n2 dies, and n3 returns. The operator runs `declare-current` on n1 and n3, as `status` asks. Their disks are sound. They accept 100 events, which seal.
Later both lose power, and n1 its disk. n2 has been repaired, and is up before n3. n1 and n2 go on alone: the sealed invoice is 0 for 1,000.
n3, which has every event, then follows them and exits ("ticks after ... follow ...").

**It takes** something rare: a machine that was taken for gone returns, just as one disk is lost and the third node is down. Only one disk is ever lost.

**Promise:** P8, P22 and P91. guarantees.md excepts only `declare-current` on a disk that was lost or restored.

**Cause:** `VoteOut.abandon` ends the exclusion on one side. n2 still vouches, so the empty n1 takes its old pledge back (`VoteOut.recall`), and its gate does without n3 (`excused`).

**Lead for a fix:** an empty disk cannot know better, so it may be impossible to prevent. At least have `declare-current` and `status` say that the absent machine must be wiped before it starts, and list the case as not survived.
A replica should refuse a leader that lacks its committed entries, and say so, instead of following it.

**Script:** `returned_partner_loses_events.py`: `expected: 1000 billed; got: 0 billed`. 2 of 2 runs, and the control passed.

## 4. One zone's clocks, three of nine, move log time

**Class:** W.

Nine nodes lie in three zones, n1 to n3 in the first. That zone's clocks are slewed 30 s ahead, and the other six stay right. Log time follows the three.
With a lateness of 6 s, windows seal before they begin, and present events are `too_late`. `status` has no warning, and shows the six right clocks as 30 s off.

**It takes** a wrong time server in one zone, and nodes that are named zone by zone. With the default lateness, late events would be refused that much too soon.

**Promise:** P99, "never runs ahead of real time", whose only limit is that *most* clocks are wrong. "The loss of one region in three is like that of one node." replication.md does say "the median clock of up to five nodes".

**Cause:** `ControlLeader.tick` takes control's three nodes and then the first two seats, with no regard to zones or hosts. So one zone has three votes of five.

**Lead for a fix:** take the median of all nodes, or of each zone's median. Warn when most nodes disagree with log time.

**Script:** `one_zone_moves_log_time.py`: `got: log time ahead, a present event too_late, a future window sealed`. 2 of 2 runs. The control, in which another zone drifts, passed.

## 5. An outage by full disks counts toward `--remember`

**Class:** W.

Disks run low for longer than `--remember`. A sender that stamps each attempt anew retries one request, with 50 events that have counted and one new one. It gets 429 throughout, and then all are `accepted`.

**It takes** an outage that lasts past an identity's `--remember`. It is a relative of B16 and B72, with another cause.

**Promise:** P11, "That holds through load ... and outages do not count toward it".

**Cause:** ticks go on, so `LogReader.advance` counts served seconds. `Admission.judge` refuses a whole run under `RESENDS_ONLY` if any event in it is new.

**Lead for a fix:** answer `duplicate` for the remembered events of such a run, as `judgeClosed` does. Count no served second while a log refuses events.

**Script:** `full_disks_count_toward_remember.py`: `expected: 51 events invoiced; got: 101 events invoiced`. 2 of 2 runs, and the control passed.

## 6. A restore counts one log's outage toward `--remember`

**Class:** W.

One log stops for longer than `--remember`, while control goes on. Afterwards a resend with a new time is rightly a `duplicate`. After a restore from the archive, the same resend is `accepted`.

**It takes** something rare: a long outage of one log, and a restore within `--remember` of its end.

**Promise:** P11, and "every invoice is exact" (disasters.md).

**Cause:** `RestorePoint.servedBeforeS` goes by control's ticks, not by each log's served seconds.

**Lead for a fix:** put the served count into `SegmentHeader`, and find each log's start from that.

**Script:** `log_outage_counts_in_a_restore.py`: `expected: 50 events invoiced; got: 100 events invoiced`. 2 of 2 runs, and the control passed.

## 7. A short file of the late list enters a snapshot, and ends the node for good

**Class:** H.

A full file under `refusals/` is cut to nothing while its node runs. The next snapshot takes it, and the log is trimmed. After a restart, the next late event ends the node, and so does every later start. No peer mends it.

**Promise:** P96, "a short or missing file" counts as damage.

**Cause:** `RefusalFiles.writeTo` and `check` never compare a full file's length with the next one's start. `recover` then deletes all later files, and `append` throws `IllegalStateException`. By reading, a peer that copies that snapshot ends too.

**Lead for a fix:** check each file's length in `writeTo`. In `open`, throw damage if the list ends before the snapshot says.

**Script:** `short_late_file_enters_snapshot.py`: `expected: exits: []; got: exits: [1, 1, 1]`. 2 of 2 runs, and the control passed.

## 8. A replica empties itself for room that it does not get

**Class:** O. No answer was wrong, and it recovers once it is given room.

A replica with a damaged snapshot and too little room deletes its snapshot and its sound log. It still cannot copy a peer's, and stays empty, while 22 to 58 MB of its own files remain under `refusals/`. `status` does warn.

**Promise:** P96, "A lack of ... room costs no file"; it deletes its own only to make room for a copy (replication.md, Damage).

**Cause:** `Custodian.ownBytes` counts files that are also linked from outside the replica's folder, and `makeRoom` leaves those links.

**Lead for a fix:** have the machine drop its folders in the same step, and count only what would be freed.

**Script:** `emptied_replica_frees_no_room.py`: `got: (False, {'duplicate'}, True)`, where the first is whether it mended. 2 of 2 runs, and the control passed. With 100 MB left free in place of 80, it showed in 1 of 2.

## What held

`record/` is the earlier checked record, with zones and five new faults: `zonedown`, `zonecut`, `rezone`, `remove` (drain, a kill meanwhile, remove, rejoin) and `damage` (bits of snapshots, on a nearly full disk).
Its checker is unchanged. It caught a dropped and a doubled event that were planted in the first record. Three records held, with 580,000 acknowledged events. No node exited by itself.

| Nodes, in three zones | Plan | Faults |
| --- | --- | --- |
| 3, 6, 12 | two splits, two widenings, `--spread 2` | kills, pauses, cuts, zones down or cut off, changes of zone, old disks |
| 3, 6 | a split, two widenings, two shards, `--remember 150s` | 9 rounds of damage on a nearly full disk, 3 removals, dead nodes, a zone down |
| 3, 6, 12 | two splits, two widenings, two shards, a restore from the archive, a move | 5 removals, dead nodes, pauses, a cut |

They check only the promises that this checker already covered. The first was:

    ZONES=1 BULK=200 python3 record/load.py RECORD 1 3 10,widen,grow,20,grow,widen,240 kill,pause,cut,zonedown,zonecut,rezone,remove,remove,old set,pass,rollback,patch+restate,bill,export --logs 2 --spread 2

By reading, a move to another `max-future` or `lateness` is refused, which closes the lead about `Forgetting`'s constructor. The saved view, the witness, chunks of jars and checkpoints of levels all have checksums.

## Leads

- Find 1: a backup, the archive or a sink that reads from the damaged leader should lack those windows too. Adjustments are in the same store, so their positions could be used again.
- Find 2: another `first_job`, `partitions` or `windows_s` on one node.
- `control/version.json` has no checksum. By reading, one bad digit stops the node at every start (`KnownVersion.open`).
- `NodeReports.witnessesMs` keeps the witness of a node that is dead or removed, so removing B73's fast machine may not help until control's leader changes.
- Earlier leads still not run: identities that arrive before a log's first tick; a new leader's `catchingUp`; a revived log's commits to the ledger; retention across a long confirmed gap.
