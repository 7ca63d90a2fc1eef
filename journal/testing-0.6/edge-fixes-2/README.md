# Fixes of the late list, tokens, connectors and the sink, at a948b5ea

"Before" is 9a1920d6. Each result is one run, unless it says otherwise.

## 1. L, W: another backfill passes for a lost level or member (caused by 476069ac and e731dd2b)

**Promise.** P137: rows that a restored cluster lacks go to `superseded_*`.

The sink has copied an event that the archive lacks. After the restore, a different event of that tenant and meter is backfilled into its window, and the sink runs.
It deletes the only copy, gives no warning, and `period_totals` answers. Every lost row of the window must be matched so, which makes it likeliest on a quiet cluster.

**Cause.** `Superseded.FORGET_RESENT` and `FORGET_BACKFILLS` match such rows by count. `LevelCopier.SET_ASIDE` then compares only meters that still have rows aside.

| `other_backfill_ends_superseded.py` | a948b5ea | Before |
| --- | --- | --- |
| a level | 1,280 became 19, nothing aside | refused |
| `--backfill` | the same | refused |
| `--distinct` | 1 user of 2, nothing aside | refused |
| `--control` | refused | |

**Mended** by "Let no other event pass for a lost level or member". Left, by reading: lost backfills of a `distinct` meter, and windows that had not sealed.

## 2. W: `late bill` exits 0 with most of a Kafka backlog unbilled (caused by a61a8778)

**Promise.** P74: it exits 0 only if none is unbilled.

**Cause.** `BatchRefusals.addUntimely` keeps no count of what it turns away. `Deliveries.refusingUnlisted` makes those dead letters and commits their offsets. `backup --close` reads the same count.

`full_late_list_and_kafka.py`: `exit 0 with 9000 of 39000 billed`, `dropped` 0, no warning. Before: exit 3, 38,314 billed, 686 dropped. `--control`: all billed.

**Mended** by "Count as dropped the late events that a full list turns away": exit 3, `dropped` 30,000. The count is of attempts, so `--give-up` is needed even if all were resent.

## 3. H: a full late list stalls 0.5.0's Kafka source for every tenant of the partition (caused by a61a8778). Open

**Promise.** The connectors of both releases work until `finalize`. The fix's journal file says only that clients of 0.5 wait.

`full_late_list_and_kafka.py --old`: offset 200 of 30,300, and 0 of another tenant's 100 timely events counted. It went on only after `late bill`, when they were too late. With this release's source, all 100 counted.

**Cause.** `ListRoom.isFullFor` has no gate on the cluster's version. A gate would bring back 0.5's drops until `finalize`. Else the upgrade steps must say to run `late bill` first.

## 4. O: 30 s without control stops sealed reads, `export` and `backup` (caused by 0c45ce74). Open

`control_outage_stops_invoices.py`: six nodes, two of control's down, and all three of the ledger's up. At 10 s all reads give 200, and at 40 s 503. `backup` and `export` exit 3.
On 0.5.0 all of them work. The journal names the cost for reads, but not that no backup can be taken just when two machines are lost. `--control` was not run.

**Cause.** `RouteTable.authorize`. The four nodes cannot tell this from a partition in which control revokes a token, so it is a choice between the two.

## 5. O: `upgrade status` named only Java clients, though `finalize` now stops old connectors (caused by 0c45ce74)

`check_sink.py` prints it. **Mended**, in words. 0.5.0's plain `changes` is refused too after `finalize`, with exit 2. Its `export` without `--window` is still served.

## What held

- `check_late_list_faults.py 1` and `2 mixed`: about 35 rounds of late events, bills, kills, wipes and returns to 0.5.0, below the list's limit. Lists and totals exact, none dropped.
- `check_outages.py`: Java clients of both releases through a minute without two nodes, and a loss of power with 0.5.0's `declare-current`. 10,260 events, exact. `status` worked, and `rollback` exited 1.
- `check_sink.py`: SCRAM, MD5 and trust need no `sslmode`. `password` is refused with advice, as recorded. A reader with 0.5.0's grants and a user's own view worked through the migration and killed catch-ups.
  `period_totals` refuses old periods from the migration until the first whole pass. The run exited 1 for that alone. The script now allows it, and was not run again.
- `check_kafka_groups.py`: two clusters, one group's name, restarts and a forgotten group.

## Changed tests (by reading)

- `ReplicaListsTest`: as strict for the new rule. No test now bounds the list under a steady flood of events too old to bill.
- `RefusalsTest`: same assertions, but the walk is now over bare settlements, not billed events.
- `CutOffTokenTest`: weaker, as its journal file says. It asked that `/metrics` refuse a revoked token on a node that is cut off, and no longer does.
- `OldConnectorsTest`: stricter, but has no case that 0.5.0's are served at version 1. `check_sink.py` shows that they are.
- `InheritanceTest`, `PostgresSinkTest`: changed only as the fix needs.
- `DeployedSlipTest`, `ReadTurnsTest`, `KafkaGroupTest`, `PostgresRuleTest`, `SinkAfterLossTest`, `SinkLoginTest`, `EventRouterTest`, `DeliveriesTest`, `EventFileTest`, `KafkaDeadLetterTopicTest`: as strict or stricter. `PeriodTotalsTest` only gains lines.
- `LongNamesTest`, `ParkingTest`, the mocks, `Script`: signatures only.

## Leads, not run

- The console, slips in `status`, `ReadTurns` under load, the view's named tenants, and 0.5.0 reading the new bookmarks were only read.
- A log's last file (4 MiB) never goes. With over 128 replicas a node, billed events alone could keep the late list full.
- A sink that is killed in its first pass leaves `uncopied` from 1970, so each query of the view may walk 30 million minutes.
- The alert for refused usage counts `too_late`, and events that a full list turns away are `unknown`.
- An HTTP sender that resends on 503, as the manual says, loops until `late bill`.
