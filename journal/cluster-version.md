# A cluster version

**The problem.** Switchyard exists so that an upgrade need not stop billing, yet its own upgrade stopped every node. Each format had a number of its own, which
told a reader that it could not go on, and told a writer nothing. The hello had one number too, and [nobody raised it for 0.4](bugs/W12-old-release-is-let-in.md).

**The design** is that of Kafka's `metadata.version` and CockroachDB's cluster version. A build supports a range of versions. The cluster is at one. A new release writes
only what that version allows, so the old one can read it, and a node can go back. `upgrade finalize` raises the version once every member supports it.

## Where the version lives

| Option | For | Against |
| --- | --- | --- |
| In control's config | Every node has a copy, also on disk. | A log's replicas would each learn it at another place in their log, so it could not gate anything that a replay decides. |
| A record of its own in each log | It is in order. | A second mechanism beside `Advance`, in three kinds of log. |
| **In the epoch** | It reaches every log and worker in order, with no new code, and a window has one. | Finalizing costs an epoch that moves nothing, as a split does. |

So there is one question, `Routing.clusterVersion()`, and every part has a `Routing`. Epochs before the first `finalize` leave the field out, so they have the bytes that 0.4 wrote.

## Who is refused, and where

A node cannot be told by one check, since what it knows at its start differs.

| Case | Check |
| --- | --- |
| Ranges do not overlap, or the caller lacks the active version | The server, at the hello and for each request, since the version rises while connections stay open. |
| The node that is called is too old, and does not know it yet | The caller, from the hello's answer. Otherwise a leader would fill an empty old node with entries that it cannot read. |
| A node went back after `finalize`, with its data | `control/version.json`, before any log is opened. The process exits and names both releases. |
| The same with an empty disk | Its calls are refused, so it never hears a tick. Its log says why, and it opens no HTTP port. |

The caller's check is one-sided on purpose. With both sides checked, a node with an old disk would believe in a version that its upgraded peers have dropped, refuse to call them, and so never learn better.

`finalize` goes by heartbeats of the last 3 s, and a member that is down blocks it. Storing each member's last range in the roster would let a dead node pass, but that node may be down because it is being
rolled back. A node that goes back within those 3 s is refused when it starts, and must go forward again. Nothing is lost.

The command names its version. Otherwise one that was held up could finalize the next upgrade.

## JSON, not Protobuf

The plan was to write new messages with Protobuf. They are JSON records instead, through the Jackson that `protocol` already has.

| | Protobuf | Jackson records |
| --- | --- | --- |
| Written by hand | A schema, and a mapping to and from each domain record, since the rules work on records | Nothing |
| The build and the Java client | `protoc` for each platform, and one more jar for users. Ratis's copy is shaded, and only `raft` has it. | Nothing new |
| An unknown field is an error | Only by walking each message's unknown fields | One flag |
| Renaming a field | Free | A change of format, which the golden files show |
| Size and speed | Better | Control writes about one entry a second |

Control's entries, snapshot, calls and epochs were JSON already. Protobuf would earn its place where hand-written binary messages are many and frequent, as in the ledger's calls.

`Decoder.getJson` now refuses unknown fields, on the wire too: a command with a new option must not lose it on its way to an old leader. Hellos, and the HTTP replies that clients read, stay lenient.
Before that was switched on, the properties of all records in the builds of 0.1 to 0.4 were compared by reflection. No stored record had lost a field. But Jackson writes a field for each `isX()` method and then does
not know it, and 0.4 stored `of_the_machine` in that way with each late use. So the strict reader passes over what the writer's getters add.

## Golden formats

About 130 classes write bytes by hand, most of them private to their packages. A sample written for each would be forgotten for the next one, so `format-tests` finds the formats in the compiled classes.

| File | Holds |
| --- | --- |
| `binary.txt`, `json.txt` | The bytes of a generated sample of each record that writes itself, or that the code reads from JSON |
| `logs.gz`, `snapshots.txt` | Logs of simulated clusters, and a hash of the snapshots after each entry. So a change to what an entry does shows too. |
| `events.jsonl`, `events.txt` | Events, and their decoded bytes, hashes and block |
| `log-files.txt` | The bytes of a log segment, a commit mark, a bookmark and a record |
| `layouts.txt` | From the bytecode, the order of writes in each method that writes by hand, and the numbers of formats and calls |

Identity files, which hold a random number, keys in RocksDB and messages that are written in place have only their layout here, and no bytes. `StoredFormatsTest` covers reading the files. A layout also changes when a writer is only
renamed or split, which then needs no gate. Three changes were tried, and each was caught: two fields swapped in the ledger's snapshot, a signed number made unsigned in an append, and a JSON field renamed.

## Two real builds

`system-tests/upgrade/run` patches a copy of the source into a next release, with a kind of control entry, a field of the heartbeat and a format of control's snapshot behind version 2. Under load and in a guarded ramp, three nodes
go forward, back and forward again, six of the nine times by a kill, and the cluster finalizes. In the first whole run all 122,950 events of its HTTP sender counted once, the Java clients of both releases found their totals exact, and the longest
wait for an ack was 0.5 s, on a busy machine. With `--ungated` the first upgraded node never joins, since the old leader cannot read its heartbeat. It did not say so, and now does.

An epoch that only raises the version also made a restore doubt the large window around it, as if its build had changed. `RestoreTest` has that case.

The simulator does not finalize. In one trial it did so every few seconds, and 399 of 400 seeds passed. In the other, the base computed a backfill of a retired owner's window, as the manual says, and the checker expected
other totals. That seems to have nothing to do with the version, but it was not proven.

## A rule of the decoder, and `chaos`

The next release also reads `quantity` as an amount, behind the version. Each upgraded node gets such an event before `finalize` and after it, and the sums must be 0 and 7. With only that gate taken out, the run fails on the first.
Nodes hear of the version at slightly different times, so such a rule changes between two events, and not at a window's boundary.

`chaos --upgrade-from` founds its cluster with the other release, restarts each fault's victims with either, and ends with the three rolls and `finalize`. It is an option and no `Fault`, since it needs a second build, and a new kind would change every seed's order.
The newer release runs it, because the older one's client is refused in the end.

## What it costs in time

The goal is that no ack takes over 0.5 s and no window is over 1 s late. The run prints both for each roll of three nodes, and fails on neither. These are 5 runs, with all nodes, workers and senders on six otherwise idle cores and a busy disk.

| Rolls | Longest ack | Over the goal | Latest window | Over the goal |
| --- | --- | --- | --- | --- |
| 13 by SIGTERM | 0.21 to 0.56 s | 1 | 0.14 to 0.49 s | 0 |
| 10 by SIGKILL | 0.36 to 0.71 s | 7 | 0.14 to 1.34 s | 3 |

So a planned upgrade nearly meets the goal, and kills miss it. Each new JVM starts at once, on the cores that the election needs. On busy cores acks took up to 1.5 s, and windows were up to 1.8 s late.
Two more runs had windows 1.8 to 5.5 s late in every roll. By mistake their two builds came from different commits. It did not occur in the 8 runs whose builds matched, but the cause was not found.

## A new cluster's version

Its first epoch is at version 1. When the last founder first starts, control raises it to the highest that all support. A version in the charter would be that of whichever command ran `init`, perhaps long before.
This holds only for the first five minutes, since a founder that starts later could finalize an upgrade that the operator is still trying.

## What is left

- A release that drops version 1 must put its oldest version into the charter, since `ControlState.founding` must give the same state in every release.
- Events are also decoded in `send` and the Kafka source, which do not learn the active version. A gate in the decoder needs it in the hello's answer.
- A few messages of `raft` and replies of the ledger are read with the lenient `Json.decode`. None of them is copied into a log.

## In 0.6: a real previous release, and a version in the charter

`system-tests/upgrade/run` now builds 0.5.0 from the history, and the make-believe release is gone. That one could only show that the gate works, never that a change had one.
After each of the ten restarts the run backfills sums and levels, restates a tenant, and asks every node for all that was sealed or adjusted before. The sink, the Kafka source and the Java client of 0.5 run meanwhile.
Its backup, its archive and the archive that both releases wrote are restored at the end. `format-tests` keeps the logs that 0.5 recorded, which no script writes again.

The first wrong guess of the gate was that a new cluster could begin at version 1 and be raised a moment later. Its first large window, and every backfill into the time before its founding, would have had the old rules for good.
A charter of format 5 now founds at version 2. The worry above, that `init` may have run long before, does no harm: an older charter founds at 1, and is raised as before. The cost is that nodes of 0.5 refuse a new charter.
