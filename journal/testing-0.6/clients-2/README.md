# Clients and connectors, at 9a1920d6

The scripts need edges.py, pooler.py and KafkaTool.java beside them. Each of the eight showed its bug in two runs, and each control passed. Find 4's script passes on 0.5.0. Causes come from reading the code.

## 1. Two clusters that read a topic each are refused, and the advice skips the backlog

- Class: O, then L (not yet accepted). Regression, from the fix of B34. Plain use: two clusters, one Kafka, a topic each, and the default group.
- 0.5.0 bills both exactly. After the upgrade the second source exits 1: "each cluster would get only some of the events", which is untrue. It advises its own `--group`. With `auto.offset.reset=latest`, that skips all that came while it was stopped.
- Promise: P111, P128.
- Cause: `GroupOwner.refuseOtherMembers` does not look at topics.
- Fixed in d38ccdba: only a member that reads one of the same topics is refused. The script then gives 250.
- Script: own_topics_are_refused.py (needs `$OLD5`): `expected: 250 events billed; got: 50`.

## 2. A restored copy takes half of the billing cluster's events, if the properties have a `client.id`

- Class: L, with no lag and no warning. It is B34 by another road. The bug's file lists it as a cost, but the manual, the help and the known issues do not.
- A copy is restored beside a cluster that still bills, as in a drill. Its source gets the same command and `--config`.
- Promise: P127; "A group serves one cluster, and then one restored from it".
- Cause: `KafkaSettings.forConsumer` lets the file replace the id that names the cluster, and `GroupOwner.refuseUnlessInherited` passes an ancestor's offsets.
- Fix: take an ancestor's offsets only if the group had no member when the source started. Or add the mark to the operator's id, which changes quotas by client id.
- Script: copy_shares_group_under_client_id.py: `expected: 110 events billed; got: 60, and the sources' exit codes are (None, None)`.

## 3. With `latest`, the advised rights to the bookmarks still skip a forgotten group's backlog

- Class: L (not yet accepted). BN-forgotten-group-skips-gap says that this is fixed, but it is only for `earliest`. It takes a source without rights to its bookmarks, and an outage longer than the offsets' life.
- The source refuses, and says "Let the source create, read, write and DescribeConfigs that topic". It then makes an empty topic, takes that for proof of a new group, and passes over records that Kafka still has.
- Promise: P131; "auto.offset.reset can skip history, but only when the group first meets a topic".
- Cause: `StartingOffsets.bookmark` trusts a topic of bookmarks that it has just made.
- Fix: if the dead letters' topic exists and the bookmarks' does not, a source has run without them: refuse. For that, make the dead letters' topic only after this check. Mend the advice too.
- Script: advised_rights_skip_backlog.py: `expected: 250 events billed, or exit 1; got: exit 0, with 50 billed`.

## 4. After a restore that lost nothing, the sink tells the operator to bill its own stale levels

- Class: W if the operator does as the sink and the manual say; otherwise O, a false refusal until the rows are deleted. Regression, from the fixes of B20 and B28.
- It takes a sink that had not copied a level's backfill or restatement before the loss: one that runs with `--once`, was down, or left the size out. The archive has the correction. The sink sets its older values aside, for every window since, and says that the cluster "lacks" them. The manual says "Bill those unless they were resent".
- Even where a correction is truly lost, `superseded_levels` holds the whole old value, and `levels` the whole new one, so billing it counts the rest twice (by reading).
- Promise: P133, P137.
- Cause: `Takeover.rewind` runs `COMPARE_LEVELS` after any restore but a move, and `LevelCopier.store` sets aside whatever differs, whichever side is newer.
- Fix: where `level_feed.position` and the count of restatements are not past the shared ones, correct the windows that the shared eras had sealed as usual, and compare only later ones. Say that a level's row is to be compared, not billed.
- Script: sink_sets_stale_levels_aside.py: `expected: 8 vCPU seconds as export gives, and nothing to bill by hand; got: a refusal, and 160 to bill by hand`.

## 5. A source that goes back to 0.5.0 misses a topic that was made again

- Class: L (not yet accepted); rare. Regression, from the fix of B34. The topic must be made again between the last run of this release's source and the first of 0.5.0's.
- Promise: P111, P129.
- Cause: `OffsetNote.on` puts `cluster=` first, and 0.5.0 checks only metadata that starts with `topic_id=`. It names no gap, and with `latest` it goes on at the old offset.
- Fixed in d38ccdba: a bookmark has the cluster in a header. 0.5.0 then exits 1 at the gap.
- Script: old_source_misses_new_topic.py (needs `$OLD5`): `expected: exit 1; got: exit 0, with 80 of 130 events billed`.

## 6. `events --meter` lists a part of a meter's events, and exits 0

- Class: W, in plain use. It is B82 by two other roads: with the tenant's own token, and after a patch has changed the meter's types. The second says "These are all of them".
- Promise: docs/disputes.md, "Each event that counts comes once"; the option's help.
- Cause: `EventsCommand.typesOf` reads only the present builds in `/v1/status`, which shows a tenant's token none.
- Fix: let the node resolve the meter, from the builds that billed the span. Or say that the types are not known.
- Script: events_of_a_meter_are_short.py: `expected: 111; got: 1 with the tenant's token, and 11 after the patch`.

## 7. A paused sink makes the schema skip windows for good, if `--window` was changed and set back meanwhile

- Class: W, for good, and L once the cluster has expired them; rare. `sink --once` exits 0, and `missed` is empty.
- A sink is paused after it has read its position. Another narrows `--window` and prunes. A third sets the first choice again, and has not copied the old windows back when the first goes on. In the script the third is killed; by reading, one that is still on its way through the pages skips them too.
- Promise: P133; P134, "a second does no harm".
- Cause: `Schema.advance` knows a choice only by its text, so the old position passes. `Coverage.widen` then takes the pruned windows for empty.
- Fix: count each reset of the positions in `feed`, and require that count in `advance` and `requireOwned`. Or advance only if the stored position is at least the one that the page began at.
- Script: paused_sink_skips_recopy.py: `expected: 1000, as export gives; got: 0`.

## 8. Over HTTP, a line inside a damaged event is billed as an event

- Class: W; rare. It is N-send-bills-nested-line by another road. It takes a body of NDJSON with an event of many lines that is cut short, and quotes another event on a line of its own. The reply is 422, with `accepted` for that line.
- Promise: P9, "A refused attempt adds nothing".
- Cause: `BatchReader.readEachLine` has no counterpart of `NestedLines` (an earlier tester's reading).
- Fix: refuse a whole line that follows one which awaits a value, as `send` does.
- Script: ndjson_bills_nested_line.py: `expected: 5; got: 1005`.

## Seen once, with no script

- Two sinks started together on a restored cluster, and one exited 1: "holds the totals of another cluster or founding ... choose another --schema". Its next start worked. By reading, `Schema` reads `cluster` and `founded_s` in two transactions.
- With two sinks, the view once gave a sealed level's row with a backfill's count, but the value from before it: 70 for 60.48. By reading, `Coverage.hold` stops only `period_totals`. It is near "the view shows partly copied windows".
- The view has a null `value` for a sealed level of 0, where `period_totals` and `export` have 0.
- A `max` meter with the name of an undefined event type gives two invoice rows, as in B83.
- `"data": "1,536"` is accepted with no amount (see K31).
- The console's default search ends at the present, so it leaves out accepted early events.

## What held (one run each)

- fuzz_sink_live.py `1 200 --expire --move --archive`: kills, pauses, failovers behind PgBouncer, changes of `--window`, expiry, and two restores from archives. Of 1,271 answers, only the view's above was wrong. An earlier run is unjudged, since the checker took a level's null for wrong.
- The same with `4 130 --move --expire`: none of 1,003 answers was wrong.
- fuzz_sink_ramps.py `2 150`: `period_totals` matched `export` after ramps, recomputes and restatements that add, scale and end a level.
- fuzz_reads.py `1 8`: up to 4,230 rows of 900 bytes, restated and backfilled in turn. All 40 reads matched the model.
- fuzz_late.py `1 9`, and `2 8` with a split: 31,500 late events under kills and pauses. The list was always true, and each counted once.
- check_upgrade.py: sources of both releases in one group, `send -`, and both sinks, through a rolling upgrade and `finalize`. All 7,660 events were exact.
- check_old_bookmarks.py `OLD4`, and `OLD5` at d38ccdba.
- Earlier testers' fuzz_client.py `3 80` and fuzz_send.py `3 70`, and fuzz_kafka.py `4 50` at d38ccdba.
- 26 odd texts as tenants, dimensions, members and keys: PostgreSQL differed from `export` only in the names that it escapes, and `bucket_of` was right.
- `send -` held back a nested line after CRLF, a blank line and a lone colon.
- The console in Chromium: values of events and usage, and 350 events through "List more".
- Not run: `audit`, `changes` itself, and B92's and B93's loads.

## Changed tests (by reading the changed lines)

- As strict: LateBillCommandTest, DeliveriesTest, RefusalsTest (a block moved), ReplicaListsTest, and KafkaRecoveryTest (the gap's new name).
- As strict, with `confirm-restore` added: PostgresSinkTest (also `verbatim`), RestoredLevelsTest, LateAdditionInvoicesTest and the system's MetersTest. SinkTakeoverTest restores a copy of its last backup, so it rests on that known issue.
- Stricter: SinkLoginTest.
- Rightly changed: InheritanceTest, which lost its case "far past the archive's end", and AdjustedSumQueryTest, which lost `isLarge()` with that method.
- Only additions: BuildOptionsTest, HttpCallsTest, EventFileTest, LibpqSettingsTest, OldSchemaTest, Postgres, the other MetersTest, console.js and console-ramps.js.
- d38ccdba only adds to KafkaGroupTest. Each of its two new checks failed without its fix.

## Leads (not run)

- d38ccdba needs a tester of its own: topics that overlap in part, and hundreds of topics in one client id.
- A size that `--window` left out before a loss keeps its old `whole_before`. Taken up after a backup's restore, its incomplete windows should lack the backfills of the time between.
- Any other group's start lifts the bookmarks' retention, so a forgotten group whose bookmarks had expired should pass for new.
- B35 lets a second refusal with a later time be billed once the first is forgotten. If 0.5.0 left a billed event listed (B36), that should count twice.
- `where` still takes `"eu,us"`, `"2*"` and `"200-299"` as text.
- The console shows an `incomplete` window as "final".
- From earlier lists: a refusal hidden across a split by a forgotten time, `PageTurns` without a leader, a full former log under `Refusals.settle`, gzip members appended between passes, two first starts with `latest`, a topic made again twice, a logical subscriber's sequences, and `SECURITY DEFINER` through the migration. The live queries never went through an ordinary backup's restore.
