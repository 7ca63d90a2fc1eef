# Clients and connectors, at fdd59754

Each script showed its bug in two runs or more, and each control passed. They need edges.py and KafkaTool.java beside them. Causes come from reading the code.

## 1. The sink never copies levels that a recompute gives to earlier windows

- Class: W, for good, in plain use.
- What happens: a version with the cluster's first level is deployed while a sink runs. Then `patch v1 --like v2 --recompute` gives the level to v1's unsealed windows. The sink lacks it in each large window that ended before the deployment. `sink --once` exits 0, and `missed` is empty.
- Promise: P133, P34.
- Cause: `LevelCopier.begin` sets `level_feed.until` to `LevelHistory.sinceS()` once. A recompute moves that time back, but makes no adjustment and no head, so `fetchCorrection` sees nothing.
- Fix: store the start too, and copy from the new one when it moves back. Or never begin past the first unsealed window. Existing schemas need a new copy.
- Script: sink_misses_recomputed_levels.py: `expected: 156 vCPU seconds, as export gives; got: 80` (40 in the second run).

## 2. A group that Kafka has forgotten passes for a new one, and deleted records go unnamed

- Class: L (usage in Kafka that the cluster had not accepted). It takes an outage longer than the offsets' life and the topic's retention, and one of these:
  - The operator made the topic of bookmarks with the brokers' defaults. docs/integrations.md says "to create it unless you do"; only the help and the changelog say that it is compacted. Its records then expire with the offsets. The source never warns.
  - The source had no rights to that topic. It rightly refuses to start, and advises "Let the source create, read and write that topic". With the rights, it makes an empty one, and takes that for proof that the group is new.
- Promise: P129, P131.
- Cause: `Topics.make` and `CompactionCheck` do not check an existing topic of bookmarks. `StartingOffsets.bookmark` takes "no bookmark" for "new group". By reading, with `auto.offset.reset=latest` it also skips the backlog that Kafka still has.
- Fix: refuse a topic of bookmarks whose policy includes `delete`. Name the offsets that a seemingly new group passes over, and ask for consent where there is a sign of an earlier run, such as the dead-letter topic. Mend the advice.
- Script: forgotten_group_skips_gap.py, and the same with `--rights`: `expected: exit 1 at offsets 50 to 249; got: exit 0, with 100 of 300 events billed`.

## 3. `send -` holds back the valid event after a broken line

- Class: L (not yet accepted), in plain use.
- What happens: on a live pipe, that event waits for a further line. If the pipe is quiet for `lateness`, it is `too_late`, and goes to the late list. If the command gets SIGTERM first, it is in no total and no list, and nothing names it.
- Promise: P123; `send --help`: "each line that is strict JSON is sent once its line feed comes. A broken line costs no other".
- Cause: `NestedLines.add` doubts the line after any broken one, and `pause` frees only a pipe's first line.
- Fix: doubt a line only if the one before awaits a value (here it ends inside a string). Limit the wait, and report what is held at a signal. K35 pulls the other way.
- Script: pipe_holds_event_after_broken_line.py, and the same with `--stop`: `expected: (3, 1002) as count and sum; got: (2, 2)`.

## 4. After objects age out of the store, the advised repair leaves an archive that looks sound and cannot be restored

- Class: L, at the next disaster. It takes a rule that deletes old objects, even one longer than `--keep-archive`. The script uses a folder. It is near B12.
- What happens: `status` warns that the object `cluster` is gone: "To begin a new archive there, run `switchyard retention --archive` again". After that there is no warning, and `restore --check` fails.
- Promise: docs/disasters.md, Restore from an archive; an archive that `status` calls sound can be restored.
- Cause: `HistoryArchiver.goOnFromStored` goes on from the newest page that is left, and never checks the earlier ones.
- Fix: a new archive copies the history from its start, or is refused where objects remain. Check the first page now and then.
- Script: aged_objects_void_archive.py: `got: 0 warnings, and exit 1: switchyard: the archive lacks .../history/000/000/000`.

## 5. After a longer `--window`, `period_totals` lacks adjustments for a while

- Class: W, which passes, in plain use. It needs no levels, unlike B26. By reading, it lasts if the sink dies then.
- Promise: P133, P135.
- Cause: `Coverage.noteCopied` moves `kept_from` back and commits, before `PostgresSink.copyAdjustments` runs.
- Fix: move it back only once adjustments, levels and members are all stored.
- Script: sink_widening_drops_adjustments.py: `expected: 1001 or a refusal in every query; got: {'1': 178, '1001': 96}`.

## 6. A size that the sink takes up again is trusted, though a restatement passed over it

- Class: W, for good. It takes a size left out of `--window` for a while, and meanwhile a restatement of a span where it has expired. It is near B24, but here the large windows do get adjustments.
- Promise: P135; `missed` lists what "had expired when `restate` passed over it".
- Cause: `UnrestatedWindows.note` skips sizes that are not selected, and `list` later skips adjustments that are only read again.
- Fix: list the span for every size that the schema has rows of.
- Script: sink_trusts_size_that_came_back.py: `expected: 10 or a refusal; got: 5005`.

## 7. Bounds that allow only cuts let a `latest` meter's invoice rise

- Class: W. It takes `--expect-diff seats=-100%..0%`, and a candidate that passes over a window's only event. It is near B43 and K25. The manual speaks only of each row, so the fault is that a missing row passes for 0.
- Promise: P55, P57.
- Cause: `Differences.compare` takes an absent row for an amount of 0. For `latest`, and by reading for `min`, absence lets another window's value stand.
- Fix: under bounds, forbid a row of those aggregates that one side lacks, as for a level's change.
- Script: bounds_raise_period.py: `expected: at most the base's 5 seats; got: 500`.

## 8. An old `--accept-gap` passes a later gap in a topic that was made again

- Class: L (not yet accepted); rare, and near B33. It takes `--accept-gap usage-0@0` left in place. One WARN line names the records.
- Promise: P129: "that gap and no other".
- Cause: `Gap.between` leaves the topic's id out of the name.
- Fix: put it in.
- Script: accepted_gap_name_comes_again.py: `expected: exit 1 at offsets 0 to 199; got: exit 0, with 60 of 270 events billed and 10 given up`.

## 9. A change of the sink's `--window` makes it refuse old invoices that were right

- Class: O, in plain use; near B32. It takes one backfill of a level whose small windows have since expired in the cluster. A further run of the sink does not mend it.
- Promise: P133.
- Cause: `LevelCopier.begin` sets the position to 0. `fetchCorrection` meets the old backfill again, and `store` lists all from there to the first kept window as `levels`.
- Fix: keep the position while the cluster is the same.
- Script: sink_option_spoils_old_levels.py: `expected: 64; got: ERROR: ... the table missed lists ... as levels`.

## What held

- fuzz_send.py, `1 130` and `2 150`: 996,558 events in files, gzip, arrays and standard input, with identities repeated with other amounts. One, two or all nodes were killed or paused 17 times, `send` was killed 21 times, and the second cluster grew to six nodes. `export` matched the verdicts, the first amount always won, and after `late bill` it matched the files.
- check_old_bookmarks.py, once: bookmarks of 0.4 placed this release's source after the group was deleted, with `latest`, an added partition and another `--dead-letters`. The gap was named exactly.
- check_emptied_window.py, once: a sink that was away dropped the rows that a recompute had taken, after a planned move too.
- 80 variants of files of events, through `send` and HTTP, and 45 of meter definitions, as people, Windows and spreadsheets save them: no silent misread. A meter's `type` with spaces around it is taken as typed (see B81). Two went unjudged: one timed out on an overloaded machine, and one failed in the test's quoting.
- One level name on the types `vm.start` and `vm.stop`: the stop ends the start.

## Leads (by reading only)

- `BatchReader.readEachLine` has no counterpart of `NestedLines`, so over HTTP a line inside a damaged event of many lines should be billed.
- `"data": "1,536"` should be accepted with no amount, though `data.value` with that text is refused (see K31).
- `CheckedGzip` does not check members that are appended to a file between its two passes.
- Two sources that first start together with `latest` can each write the first bookmarks, and the later one skips more.
- Not run from earlier lists: `Revisions.swapIn`, `confirmLevels`, `RevisionBook.take` and `LateAdditions.doubt`; `synchronous_commit = off`; `kept_from` moved back by a paused sink; a topic made again twice; cold objects, S3's providers, and a logical subscriber's sequences.
