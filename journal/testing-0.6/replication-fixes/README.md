# Testing the fixes to replication

Tested by a model. Run a script from the root of a built checkout. Causes come from reading the code.

## 1. After a power cut, two bad bits lose accepted events in silence

**Class:** L. It is B86 by another road, and 0.5.0 does the same. **Fixed in e7927f6d.**

**Promise:** P8, and "Each entry comes from any disk with a sound copy" (replication.md, Damage).

With n3 down, the power fails. n1's and n2's logs each have a bad bit, in different entries. The invoice seals short, and `status` is clean.
In one run of `check_storm.py damage 1 240`, a committed move was undone that way, and the group still lacked its third replica after 90 s.

**Cause:** `Refiller.isDue` went by the commit mark, which is not synced. After a power cut, `Gate.weigh` saw nothing missing, the cut logs elected a leader, and `Custodian.tidy` deleted the sound copies.

**Fix:** a replica with files set aside pieces its log together before its gate opens. An attempt that fails, as on a full disk, still counts as made.

**Script:** `power_cut_and_two_bad_bits_lose_events.py`: `expected: 6000 billed; got: 3000 billed`, in 2 of 2 runs, and once on 0.5.0. The control passed, and so did 2 of 2 runs with the fix.

## 2. After `declare-current`, a sealed invoice doubles or is wiped out, and passes for whole

**Class:** W and L. It is K6 by another road. **Open.** 0.5.0 does the same, but the fix added the advice that leads to it: "send its recent backfills again" (replication.md, Damage).

**Promise:** P63, P64, P72 and P75.

One entry is damaged in all three copies, and the operator gives up the log's end. That end held events and backfills which the ledger had already counted, in a window that had sealed.

- A resent backfill is `adjusted` again: 200 for 100. So is an ordinary event that is resent with backfill.
- `events` says "No event matches". `restate` exits 0 and takes the usage away: 0 for 100.

**Cause:** `Flaw.ofLostEntries` covers only unsealed windows. The log keeps no trace of its gap, so `remembered_since`, listings and restatements take it for whole. All sound entries behind the bad one are given up too.

**A lead for a fix:** have the log record the gap, from its last surviving tick to the declaration. Then answer `may_have_counted` to a backfill that could have been logged in it, and refuse `events`, `audit` and `restate` of any window that the gap could have added to.
Until then, the manual should say to resend only backfills that the adjustments lack.

**Script:** `given_up_entries_spoil_sealed_invoices.py`: `got: {'resent': 200, 'restated': 0}`, in 2 of 2 runs, and once on 0.5.0. The control passed.

## What held

- `check_storm.py stalls 1 200`: one to three disks frozen for 5 to 24 s, again and again, with power cuts. 82,300 events were exact.
- `check_storm.py upgrade 1 0`: a rolling upgrade from 0.5.0, with hung disks, a wipe and a step back while mixed; then growth to six nodes, a split, and a power cut with a wipe. No false wait, and 77,250 events were exact.
- `check_storm.py damage`, seeds 1 and 2, **with the fix of find 1**: bad bits in up to all copies, damaged `identity` files, drains and power cuts. 183,000 events were exact.
- `check_incomplete_span.py`: founding by `touch`; two wiped founders with `--found` do not found again. After `declare-current`, windows of two shards, usage, later levels, export, a running sink and a cluster restored with `--nothing-lost` all refuse the span. So did export after a restore from an archive.

## Changed tests

| Test | Verdict |
| --- | --- |
| `VoteOutTest.anOldDiskGetsTheEntries...` | Rightly changed: it now demands all entries, where it demanded no leader. |
| `DamageTest`, `LostDecisionsTest` | Stricter. |
| `RememberTest` | As strict about right behaviour. The known issue is now pinned for eight nodes only, not for six. |
| `DiskIdentityStoreTest` | Slightly weaker: any exception now satisfies it, where it demanded `DamagedFileException`. |
| `FoundingSimulation` | As strict. It always gives the order, so it never tries a founder without one. |
| `LastCopyTest`, `ControlPlaneTest`, `ReplicaFilesFaultsTest`, `LogEndTest`, `LogFaultsTest`, `LogWriterTest`, `IdentityRoomTest` | As strict: only plumbing, comments and new cases. |
| `MembershipTest`, `BookmarkTest`, `FullDiskTest`, `MoveTest`, `system-tests/kubernetes/run` | Only additions. |

## Leads

- Not run on real processes: K50, K55, K57, a changed charter, and the scripts of B1 and B2.
- By reading: `charter.json.found` stays beside the charter for good if the cluster is founded by `touch`. A tool that copies that folder to new machines gives the order again.
- By reading: `ReplicaFolder.rebuild` sets no commit mark if a log folder exists. If that folder is empty, the replica does not count as rebuilt, which the rule for two empty disks needs.
- By reading: a disk that hangs for 20 s is now voted out. If a second hangs just as it returns, the group waits, where 0.5.0 went on.
- Find 1 beside a full disk, or a peer of 0.5.0, which cannot give its remains.
