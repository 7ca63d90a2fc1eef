# Checking the promises of 0.5

A model that wrote none of the product listed its promises, recorded what clients sent and got back while nodes failed, and checked
the record with its own arithmetic. An earlier rig had the faults but sent only 3,000 events/s, and the last bug that lost data
had needed the same fault on several nodes under heavy load.

**No run showed a lost event, a wrong number or a cluster that stayed down.** [What was not covered](#not-covered) is a long list.
The rig is in [the folder of this name](checking-the-promises-of-0.5).

## The promises

The first five are those that the project began with. The rest come from the manual, and * marks what is new in 0.5.

| | Promise | How the record is checked |
| --- | --- | --- |
| 1 | An accepted event is on 2 of 3 disks, and counts exactly once through any ramp, rollback or crash. | Every row of every sealed window, in both sizes, equals the acks. One fault leaves a single copy of the last seconds. |
| 2 | A window is `pending` until every owner has committed. Then it counts exactly the events logged before `as_of`. | Every final reply is held against each event's `logged_at`. A pending one has no numbers. |
| 3 | Amendments stay within `lateness` and raise the version, which never goes back. | All reads of a window, through all nodes, in the order of real time. One version has one set of rows, and a sealed reply never changes. |
| 4 | Each bucket of a window has one owner, which never changes. | All `owners` replies of a start agree, and each row has that owner's name and price. |
| 5 | In a partition, calls may be refused or delayed, but totals are never wrong. | All other checks, through cuts |
| 6 | A refused attempt adds nothing. Only an event out of time is `too_late` or `too_early`. | Each verdict is held against the event's time. A `duplicate` needs an attempt that may have counted. |
| 7* | For `--remember`, a resend is a `duplicate` whatever its time, through failovers, splits and moves. The first event wins. | Old batches go again with new times and amounts, some by the other protocol. Some batches go twice at once. |
| 8 | Sums, peaks, gauges and distinct counts are exact, by dimension, from the stock job or a jar. | Twelve kinds of row, with `without_value` |
| 9* | A level is billed as amount times seconds, through ramps, backfills and restores. The smallest wins a tie, and `expires` ends it. | The checker integrates each key by the millisecond. |
| 10 | In a guarded ramp no window seals with a row that differs beyond what was allowed (* within bounds). The guard rolls back and repairs. | A jar starts to double amounts once it owns 60%. Its unsealed rows were seen wrong, and its sealed ones must be right. |
| 11 | `rollback --recompute` puts the unsealed windows right. | The same jar, unguarded |
| 12 | A command takes effect when its reply says. A ramp has one candidate, and a step moves buckets one way. | Each window's owners are held against the replies, and against the window before. |
| 13 | An `adjusted` event is in each size's adjustments once, and in no total. * An invoice never lacks a confirmed backfill. | Sealed rows plus listed adjustments equal the acks. So does each sealed `usage`, as of the time of its read. |
| 14 | A restatement gives the named build's numbers. * It shows wholly or not at all, can be of one tenant, and its build bills later backfills. | A `usage` reply must match the state before it or the state after it. |
| 15 | `usage`, `export` and * PostgreSQL's `period_totals` give the same invoice. | Each is held against the acks, for the whole run and for a span that cuts large windows. The sink runs through all faults. |
| 16* | `events` lists each event that counts once, as it was sent, from the log or the archive. | Three lists in each run are compared event by event. The log is kept for two minutes. |
| 17 | `late` lists each late event once. | The list is held against the refusals. |
| 18 | The feed has the same positions on every node, runs ahead of no read, and lists every sealed window with rows. | Each node's feed is followed, and its newest window is read at once. |
| 19 | Log time never goes back or runs ahead, with one wrong clock or any number that jump. | `status`, `logged_at` and `as_of` are held against the recorder's clock. |
| 20 | A node with an old or empty disk catches up before it votes or answers. * `--found` is safe at every start. | Checks 1 to 4, with readers on that node. Every start has `--found`. |
| 21* | A member that is silent for 15 s is voted out, so another may reboot with any disk. | The cluster must serve before the first is back. |
| 22 | When the faults end, every event gets a verdict, every window seals and every replica catches up. | After each fault it must serve within 90 s, and be whole within 180 s more. |
| 23* | An archive has all that was accepted before `archived_through`. After a restore and a resend, invoices are exact and no version goes back. | Every node is lost just as a candidate goes wrong. All checks go on in the new cluster. |
| 24* | A planned move loses nothing, and carries the identities. | Likewise, into a cluster with more logs |
| 25* | Nodes are upgraded one at a time, and can go back until `finalize`. | All checks, with faults while the releases are mixed |
| 26 | Logs split as nodes are added, * a large tenant can be widened, and a sharded ledger answers as one. | All checks, on such clusters |

## Method

**Load.** `Recorder` derives each event from its stream, batch and index, so the record holds only times and verdicts. Of 200 tenants, three send 45%, 20% and 10%.
It offers 180,000 events/s, and up to twice that to catch up. About 70% go as JSON over HTTP, and the rest through the Java client. About 8% are late, 1% early, and a few out of time.
Two readers for each node record every reply. Windows are 5 s and 20 s, with a lateness of 30 s.

**Faults.** Each node has its own network namespace, ext4 image and wall clock. A power cut shuts the file system down, so unsynced writes are lost.
The operator deploys, ramps and restates at the same time, and repeats a command until it is done. The next fault waits for the cluster to be whole, and up to 20 s for the mean rate to recover.

| Fault | Meaning |
| --- | --- |
| `kill_`, `freeze_`, `cut_`, `full_`, with `two` or `all`; `hung_disks` | Two of a group, with its leader, or every node, at once |
| `blackout`, with `_old` or `_empty` | All lose power, and one returns with such a disk. |
| `lone_copy` | One node is cut off. The other two lose power, and one returns old or empty, 10 s before the other. |
| `empty_apart` | Two nodes that share no group lose power. One returns old, and one empty. |
| `beside_dead` | One is dead for 22 s, and then another reboots empty. |
| `skew`, `jump_all` | Clocks at +90 s and -90 s, with crashes. All clocks go to +1 h and then -2 min. |
| `storm` | Eight random faults of one or two nodes, with no time to recover |

**Check.** `Checker` and `Model` need only the JDK and Jackson. If an ack was lost, the event's `logged_at` is unknown, and an unsealed read is checked between two bounds.
Two small streams change an event's time at each attempt, so their one meter is exact only over the whole run. Over 80% of a run's window reads had no such slack in any row.

To repeat it, put a build in `BUILDS/this`, and that of `system-tests/upgrade/next_release.py` in `BUILDS/next`. Then, as root, with gcc and PostgreSQL:

```sh
journal/checking-the-promises-of-0.5/round "$BUILDS" "$PWD/target/round" 31
```

## Does the checker see anything?

`doctor.py` puts one lie into a copy of a record of 39 million events.

| Lie | The checker says |
| --- | --- |
| One event of the largest tenant is dropped from a sealed window | wrong window; wrong with its adjustments |
| One is doubled | the same |
| One read has a lower version than an earlier one | a version went backwards |
| One bucket has another owner in one reply | owners changed |
| One event is missing from a list | a counted event is not listed |
| One level is 0.001 too high | wrong usage |

**The first checker missed the doubled event.** It allowed that a backfill with a lost ack might have been in time, even after a refusal as too late, and one extra event hid in that slack.
It now rules that out, and also adds each window's adjustments to its rows, which leaves no slack. The earlier records were checked again.

## Runs

The rate is of accepted events, from the first request to the last reply, **with all outages counted**. After a restore or a move, it is that of the first cluster.
Every run had levels, backfills, the archive and jobs from jars, and all but the first two had the sink. Each one held.

| Commit | Nodes | Operator | Faults | Accepted | A second |
| --- | --- | --- | --- | --- | --- |
| 29056838 | 3, TLS | guard, restate | kill and freeze of two | 15.6M | 101,000 |
| 29056838 | 3, TLS | guard, new price, restate, steps by hand, restore | skew, jump_all, blackout_old, full_two, cut_all, lone_copy | 36.1M | 108,000 |
| 29056838 | 3, TLS | upgrade, recompute, guard, restate | full_all, blackout | 22.6M | 94,000 |
| 29056838 | 6, two shards | widen, new price, restate | empty_apart, beside_dead, hung disks, cuts, freezes of up to 34 s | 25.8M | 113,000 |
| 15843c95 | 3, TLS | recompute, restate, restore with a guard | a read-only archive, storm | 22.0M | 91,000 |
| 15843c95 | 3 to 6 | new price, guard, retire, restate | full_two, power cuts in a split, storm, blackout_empty | 22.5M | 83,000 |
| c35ef713 | 4 | guard, planned move | one-way cuts, freeze_all | 13.0M | 95,000 |
| c35ef713 | 3, TLS, 3 MB for the ledger | new price, guard, restate | lone_copy, skew, full_two, beside_dead, all workers killed | 38.9M | 140,000 |
| b8f8c78d | 3, `--remember 150s` | steps by hand, guard, recompute, restate | kill_all, both blackouts, full_all, lone_copy, jump_all, cuts, freezes | 54.0M | 98,000 |
| b8f8c78d | 4, TLS, nine logs in a grid | upgrade, guard, restate | cut_all, storm | 46.7M | 96,000 |
| e6e0745b | 3 to 6, TLS | new price, guard, retire, restate | hung disks, power cuts in a split, storms, a read-only archive | 46.2M | 179,000 |

Six of those missed the aim of 100,000, on a machine with up to ten runnable threads for each core. A whole `round` is these four runs, and takes 17 minutes:

| Run | Nodes | Operator | Faults | 5977fcdf | a8904d33 |
| --- | --- | --- | --- | --- | --- |
| restore | 3, TLS | new price, restate, restore with a guard | skew, jump_all, blackout_old, full_two, kill_two in the restore | 41.7M at 165,000 | 39.9M at 169,000 |
| upgrade | 3, TLS | upgrade, recompute, guard, restate | full_all, lone_copy; kills, freezes and an empty disk in the upgrade | 33.4M at 139,000 | 33.9M at 148,000 |
| six | 6, two shards | widen, steps by hand, guard, restate | empty_apart, freeze_all, hung disks, beside_dead, kill_all | 32.4M at 178,000 | 28.8M at 177,000 |
| move | 4 | guard, planned move | one-way cuts, cut_all, freeze_two, kill_two in the backup and the restore | 19.1M at 113,000 | 18.8M at 112,000 |

Three more runs were void, and their records were not checked. Each time the rig had skipped a step of the manual, and the product refused and named the cause:

- 29056838: the Java client was not upgraded before `finalize`.
- 15843c95: `backup --close` met unbilled late events. The rig now gives them up, with `--drop-late`.
- e6e0745b: new nodes had no certificates.

## Not covered

- **Scale and time.** All nodes shared one busy machine, so the delays say nothing. No run had over six nodes or ten minutes of load. So no window expired, only one run outlasted its `--remember`, and no node ran out of room for identities.
- **Faults.** Damaged files, slow or lossy links, a lack of descriptors, new addresses, zones, `drain`, `remove` and `declare-current`. Two lost disks in one group are not promised, and were not tried.
- **Upgrades.** The next release is make-believe. In those runs the Java client is of that release from the start. Data from 0.4 and earlier was not opened.
- **The archive** was a folder, not S3. An ordinary backup's restore was not run, nor its incomplete windows and levels in doubt.
- **Jobs** that throw, hang, keep state or finish late; `patch`, `waive`, `pause`, `--at`, `--tolerance`, `restate --abandon`, `late bill` and `audit`. No meter had `min` or `where`, and all versions defined the same levels.
- **Other interfaces.** Kafka, `send`, CSV, periods in time zones, the console, metrics, tokens' roles, the renewal of certificates and Kubernetes.
- **Input.** Invalid or oddly written events, the list of refused events, the limits of requests and rows, and fairness between tenants.
- `events` was compared for samples of 30,000 to 210,000 events a run. Levels were checked only over sealed spans.
