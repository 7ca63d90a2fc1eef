# Internals of release 0.3

This is a record of how the parts behave in detail: timers, files, repairs and internal limits. An operator seldom needs them, so the
[manual](../docs/architecture.md) leaves them out. The other entries give the reasons.

## Admission and recomputing

A leader judges events only after a barrier record of its own is applied. A batch is void unless it is the next one after the newest
barrier, and no verdict is given before its batch is applied and valid. A **lane** is a job version in one role: owner, shadow, base of a
guard, or replay. Each has its own worker process and its own cursor in each log. A window's `as_of` is the lowest cursor of its owners.
With windows under 15 s, workers flush every 5 s.

A recompute is two orders that travel in epochs. The first stops a version's windows from sealing, and may start a replay of
the log. The second names a tick: all that the version committed through it is replaced by the replay's or the base's rows,
as one amendment, and older builds can commit nothing after it.

In a sharded ledger, the root holds no rows, but alone decides each window's version, `as_of` and place in the feed. A read takes those from the
root, and then the rows as of that `as_of` from one shard, or from all. Replies and backups are the same as from one group.

When restating, rows that pass 32 MiB, or a 64th of the heap, are restated a
share of the buckets at a time, and each share reads the log again.

## Exceptions

Work for one request fails only that request. A state machine that throws, as when it meets damage while it applies an entry, stops its
node, since it could give a wrong answer. Any other task that throws is logged and counted, and its thread goes on.

## Routing

The client keeps a long poll open to each node that holds a replica of its logs, and so hears of a new leader as
soon as it is elected, even if the old one is frozen or cut off. What the old leader had not answered is sent again.
A leader that takes over 200 ms to answer gets fewer and larger requests, for which an event waits up to 200 ms more.
An overloaded log is tried again after a pause that grows to one second. When `memoryBytes` is full and a log has given no
verdict for 5 seconds while others answer, its events end as `UNKNOWN`, so that the others go on.

A node routes HTTP events with the same code, but sends again only what no leader has looked at, for at most 5 seconds.
Anything else is `unknown` for the HTTP client to resend. It holds up to 256 MiB (or a sixteenth of its heap, if that is
less), a quarter of that for one log, and answers 429 beyond it, or when events have queued for 2 s behind a busy leader.

A node holds up to 128 MiB of Java clients' requests that are partly received. It turns further large ones away, and the client sends
them again. A connection that stops within such a request for 30 s is closed.

In a cluster of over 46 nodes, a node or a Java client passes events to one relay for each row of logs instead of calling every leader. That
adds up to 100 ms to an ack. `-Dswitchyard.mostDirectNodes=N` in `SWITCHYARD_JAVA_OPTS` moves the threshold.

Connections are HTTP/1.1 with keep-alive. Pipelined requests run one at a time, so use several connections for
throughput, and batches of hundreds of events for a low cost. Events are cheapest to read when they share their keys, order and
spacing, and their `id`, `source`, `subject` and `type` have no escapes.

## Limits of the HTTP port

| limit | past it |
| --- | --- |
| 100,000 events and 16 MiB a request, after inflation; 64 MiB a jar | 413 |
| Event bodies in flight on a node: 6.5% of its heap, at most 32 MiB for each core, and at least 32 MiB. Commands have room of their own. | 429 |
| Events that wait for their window to open: 256 MiB on a node, or half its heap if that is less. A tenant may hold as much as is still free. | That tenant's early events are `unknown`, and `status` names it |
| Event requests that queue for one network thread for over 300 ms, or, if over 1 MiB once inflated, for a decoder for over 2 s | 429, with a `Retry-After` of 1 to 10 s that grows with the queue |
| Large replies that are not yet read: 7% of the heap, and half of that for one token. One of millions of rows counts for 4 to 10 MiB. | 429 |
| 3 reads of whole windows, or of over 1 MiB of one tenant's rows, are gathered at a time on a node, 2 for one token. 256 of a token's wait, for up to 2 minutes. | 429 |
| An `audit` holds its window in memory: a 32nd of the heap, at about 30 bytes a row | 413 |
| 50,000 windows, or 24 MiB of names of restated `max`, `min` and `latest` rows, in one `usage` call | 400 |
| 20,000 connections to a node | New ones are closed |
| 5 s of waiting for a handshake. In a rush, the newest connections go first. | The connection is closed |
| 120 s idle, or 30 s with no progress in a body or a reply | The connection is closed |

## Timers

| what | value |
| --- | --- |
| Heartbeat to a follower that got no entries | every 200 ms |
| A follower stands for election | once most have lost the leader: at once if its connections close, or else after 1 to 1.2 s of silence. Of two with equal logs, one whose node is loading goes last. Otherwise the group's favourite goes first, or a lot decides. |
| A leader steps down and fails its open appends | after 1.5 s without a majority |
| A log gets an entry | every 50 ms or 2 MiB, and sooner for senders that wait for each answer |
| A follower learns of a commit | with the next entry or heartbeat |
| An input log's follower applies what is committed | every 600 ms |
| A leader hands over because its disk is slow | after 2 s of a stall, or once both followers are 0.6 s ahead of it more often than not |
| A leader hands over because its link is slow | once no follower has answered within 150 ms for 1.2 s |
| A leader that cannot serve yet gives way to a follower that can | at once if it is loading (after 1 s if it is the first since a start), and after 0.8 s if it is replaying |
| A silent connection is dropped and reopened | after 5 s |

After a start, a group elects as soon as most of it has no leader. Each favours a different member, so leaders spread evenly.

## Placement

| Order | Rule |
| --- | --- |
| 1 | A group's replicas are on different hosts, where there are enough. |
| 2 | They are in different zones, where zones are given and there are enough. |
| 3 | Nodes hold equally many replicas, and lead about equally many groups. |

From six nodes on, control and the ledger are led by different nodes. Those, and the ledger's followers, lead fewer logs. At most two replicas
are copied to a node at once. Evening out waits while a node that holds replicas is down.

## How leaders move

Control plans these moves just after a flush, and not in the 5 s before a window closes. The old leader logs each one. A node gives or takes
one log at a time, and then waits 10 s. Under load, moves that can wait are gathered into rounds, a second apart for each node, up to a minute.
[Leaders follow load](leaders-follow-load.md) has the reasons.

| Why | When |
| --- | --- |
| A node is busy | For 30 s it has been over 60% busy and 20 points above the others, or for 8 s if over 85%. The new node must stay 10 points below it. The old one then gets nothing for a minute, and each relapse doubles that, up to 32 minutes. |
| A node is `slow` | Most of its verdicts have taken over 0.75 s for 3 s, for lack of CPU or over a bad link. It waits for no round, but a node that has gained a log gives none for 30 s. |
| To even out | The new node leads two logs fewer, and would be under 50% busy, or clearly less busy than the old one. It waits for up to a minute while a node is lost. |
| A drain or a full disk | At once. |
| The leader's own replica is being moved | As part of that move, which is all that the log mentions. |

A node that leads nothing gets a log once all its replicas are current, it has rehearsed judging events, and its workers have had a dry run of 10 s.

## Restarts

A restarted replica comes back in two steps.

1. It **catches up**, and from then on acknowledges entries and votes, so its group can lose another replica. This takes no longer
   with more retained log, more identities or more sealed history. `status` shows it as `loading`.
2. It **loads**: it checks its snapshot's large files, and an input log reads its index of identities. An input log cannot lead before
   that. It is then `current`, which `caught_up` waits for.

A node catches up in all its groups before it loads any, unless one needs it as leader. It opens its client ports then, or after 15 s.
Its log records each change of leader, and its own pauses. It starts its workers last, or when it is elected.

At each flush, every 15 s, an input log's replica writes a **bookmark**:
its state at that entry, without the identities, which have files of their own. Log files before the bookmark move from
the log's folder to an **archive**, by hard link. A start goes on from the newest bookmark for which the identity files and
the log are intact, and reads only the log after it. Audits and followers that are far behind read the archive.

| A start takes longer with | because |
| --- | --- |
| Remembered identities | Loading reads about 5 bytes for each one in memory. |
| Sealed history | Loading checks all of it. |
| A crash before the snapshot was checked | Damage may have caused it, so the next start checks before it catches up. |
| A power cut on a slow disk | One thread syncs each bookmark and its identity files. What it had not reached is made again from the log. |
| A long outage | The leader sends all that was missed. |
| An empty disk, or a move to a new node | The replica copies the snapshot and the whole retained log, so that it can serve audits. |
| The first start after an upgrade from a release without bookmarks | The whole retained log is read once more. |

## The rejoin gate

A replica cannot tell whether its disk is current, restored from an old copy, or new. Plain Raft would let it vote on that
disk's word, and could lose acknowledged entries. So at every start:

1. It asks the other members for their term, last entry and member list. It follows the newest list and asks those members too.
2. Until all of them have answered, it does not vote, stand or take entries. `status` names the nodes that it waits for.
3. Then it refuses every term that they have used, and any candidate whose log is behind the best of theirs.
4. It keeps asking until its own log has caught up. From then on it is an ordinary replica.

A restart within one boot can skip that wait. Before each vote and acknowledgement, a replica notes its term and last entry under `/dev/shm`.
It goes on if its disk holds that entry, and one peer confirms that the replica has not run on another machine since.

| situation | result |
| --- | --- |
| One node restarts, with any disk | The other two go on. It catches up. |
| A process restarts while another node is down | It goes on, unless its disk is old. |
| A machine restarts while another is down | Their common groups wait for the one that is down. |
| All restart, one with an old or empty disk | Groups resume once all three replicas are up. Nothing is lost. |
| The awaited node is gone for good | `switchyard declare-current` opens the gate without it. If the disk is not current, accepted data may be lost. |
| Two replicas of a group lose data before the first has caught up | Not covered: an entry that only those two held is gone. |

Restart a node only while `caught_up` is true in `status`.

## Damage

Log entries, bookmarks, snapshot files and a replica's identity carry checksums. A replica is `current` only once all but the archive and
the identity files have been checked. Each read checks those files. The archive is checked afterwards, at 16 MiB/s for each node.

| found | action |
| --- | --- |
| A missing log file, or a recent one that is torn, flipped or short | The log is cut there, what follows is set aside, and the rest comes from the leader. |
| A damaged file in the archive | Its entries are copied from a peer, while the replica goes on. An audit that meets it first fails, and can be run again. |
| A damaged bookmark | The start uses an older one, or the snapshot. |
| A damaged file in the snapshot | The replica runs without its state machine until it has [a peer's snapshot](last-good-copy.md). |
| A damaged manifest | The snapshot is set aside, with any log that needs it, and copied from the leader. |
| A missing or damaged identity | The replica is rebuilt empty, under the id that its peers know. |
| Damage met while loading, reading or sending | The replica reopens, behind the gate if it is in the log, and is repaired as above. |
| A log write fails, or a state machine throws | The node exits: with status 70 if the failure is in the replica, and 1 if it is on the state machine's own thread. |

A snapshot is read again an hour after the start and then daily, at the same pace. The log is checked once for each start, so later damage in a part that is never read shows after the next.

## Snapshots

A state machine decides when to trim, and writes its state as of the trim point into a folder, mostly as hard links. Only
files that the previous snapshot lacked are read for checksums. A follower whose log ends before the leader's begins pulls
the snapshot, four groups at a time on each node, and the leader keeps that snapshot and its log meanwhile.

An input log trims where its log's retention ends. The ledger trims after 10 minutes, or once its log is between half and all of the size of
its unsealed windows, counted as at least 16 MiB. An entry counts as at least 16 KiB. Each replica draws that point by lot, so that they seldom all write at once. While one replica is behind, all three put that off, so that a short outage does not cost a copy of the snapshot: the
ledger up to 512 MiB, and an input log for 3 minutes, as long as 4 GiB or a fifth of its disk is free.

## Moving a replica

The leader invites the new node under an id that has never been used, lets it catch up, adds it as a fourth member, and then
removes the old one. The old node may be dead. A leader that is leaving hands over first. A removed replica deletes its data
when it learns of the change, and keeps a tombstone that names its successors, so that old disks cannot revive an old group.

## A replica's files

Each group has a folder under `logs/` in the node's data folder.

| path | holds |
| --- | --- |
| `identity` | The replica's id, such as `node-2#0`, and its first member list. |
| `log/*/current/` | The recent log files, the term and the vote. |
| `archive/` | The log between the snapshot and the recent files, as `log_FIRST-LAST_term_TERM`. |
| `bookmarks/INDEX` | Up to 40 bookmarks, spread over the retained log. Audits start from them too. |
| `snapshots/INDEX/` | `manifest` and `files/`. |
| `unchecked` | Nothing. It exists until a start has checked the snapshot. |
| `committed` | An entry that it has known to be committed, which the gate demands of any leader. |
| `incarnations` | The latest process that it has heard of for each peer. |
| `set-aside/` | What damage has made useless, until the replica is current. |
| `tombstone` | Where the group went, if a replica has left this node. |

## A replica's limits

| what | limit |
| --- | --- |
| One entry | 4 MiB |
| Appends waiting in one group | 4,096, or 64 MiB |
| Log on the heap | Entries until they are applied and sent, about a second at most. While catching up, 2 to 64 MiB a replica, sized to take an eighth of the heap in all. |
| Other cost of a replica | Up to 6 MiB of direct memory and about 3 threads |
| Unsent bytes for one peer | 64 MiB, after which calls fail at once |

`RatisInternals` reaches into Ratis by reflection, and `RatisLog` replaces its log, so check both against the source of any new release.

## The peer protocol

A frame is a 4-byte body length, a method byte, a 4-byte call id and the body. The first frame holds the wire version and a
token, and a connection that sends anything else, or nothing for 10 s, is closed. The token is checked again for each
request. The Java client's port speaks the same frames.

## Identities

| An identity that is | answers a resend with | takes | within this room for each node |
| --- | --- | --- | --- |
| in memory | any time | 3.5 bytes of memory and 15 of disk | what `lateness` needs, and a tenth of the memory |
| only on disk | its first time | 15 bytes of disk | a quarter of the disk, and no more than stays free |
| forgotten | `too_late` and `may_have_counted`, or as a new event if the time is new | | |

The oldest go first, so the longer memory never makes a node refuse events. Nodes that `up` starts on one machine share its room.
In `status`, `remembered_since` is the log time from which accepted identities are in memory, and `certain_since` is the event time
from which `too_late` means "never counted". A restored cluster is certain from `max-future` after its founding, and an upgraded
one from `lateness` before the upgrade.

Only a keyed 96-bit fingerprint on disk can make an event a `duplicate`. With a billion identities in one log, the chance of
a false one is 10^-20 an event. Memory holds an 18-bit tag for each, and a leader adds a Bloom filter, so that a new event needs no
read. Old or many resends are read on other threads, so a rewound source does not hold up live ones.

### When memory is full

For the identities that `lateness` needs, a node allows 4 bytes each out of its machine's memory, less the largest heap, 1 GiB and a
sixth of the whole. That is about 840 million on 8 GB and 1.9 billion on 16 GB. A smaller `-Xmx` leaves more. Where several nodes
share a machine without `up` or a container's memory limit, set `-Dswitchyard.nodesOnMachine=N`.

Within 2 s of passing that limit, every log with a replica on the node answers 429.
Windows still turn final. Events are taken again as identities expire, which can take up to `lateness`, or as replicas move to a
new node. The node's log says so, and the example alerts warn at 80%.

A node is given logs only while two more of its average size would fit. If no node has that room, a dead machine's logs
stay at two replicas until you add one, and a drain waits. `status` marks such nodes `memory low`.

### Their files

| File | Content |
| --- | --- |
| `ids-*` | Fingerprints from a stretch of the log, with a checksum for each block |
| `tags-*` | The tags of up to 256 such files. A start loads them, and builds only the newest. |
| `identities` | What is forgotten or has left memory; in a snapshot, also the number of files |

Snapshots hard-link these files, so a node's data folder must be on one file system that has hard links. An empty replica
copies them all.

| Fault | What happens |
| --- | --- |
| A file is missing, torn or corrupt at start | The replica uses the files before it, and replays the log from there. |
| A file is found corrupt while running | The replica stops leading, and takes it from its log or from a peer. |
| The log is about to be trimmed | The files that replace it are read back and checked first. |
| A snapshot's files are incomplete or corrupt | The replica drops it, and copies its leader's. |
| The disk is full | Up to 6 million identities a replica wait in memory, with one warning. Past that, the replica fails. |

## Unsealed windows

There is no limit on tenants, meters or rows but the disk. The ledger keeps the newest few megabytes of each window on the heap, and adds
the rest up into files with checksums, which its snapshots link. A row takes its names and about 8 bytes there, for each window size, and
up to a few times that until the files are merged. `-Dswitchyard.ledgerMemoryBytes=N` sets the ledger's heap in place of its share. Shards
on one node divide it.

## Sealed history

The ledger's replicas keep sealed windows in RocksDB, keyed by window size, start and bucket. All tenants of a window are
one scan, and one tenant's month of hours is 720 point reads. It uses about 80 MB of memory, however long the history.

The database is thrown away at each start and made again from hard links to the ledger's snapshot (the `sealed-*` files)
and the log. To keep history elsewhere, take a backup.

A build on x86-64 Linux bundles only RocksDB's library for that platform, with glibc. For a build that runs on every
platform, Alpine included, pass `-Drocksdb.classifier=` to Maven.

## Refused events

- A refusal is kept by the node that made it and by two others. It is answered once one of those has it, or after a second.
  Copies are not made again when a node is lost, and a power cut of all three can lose the last second.
- Each node keeps about 512 MiB in each of `late/` and `refused/` in its data folder, and drops the oldest beyond that. It
  also drops what its disk cannot take fast enough.
- A store that is found damaged is renamed to `late-damaged-TIME` or `refused-damaged-TIME`, and a new one begins. You may delete it.

## Stored formats

Log entries, snapshots, the charter and backups each begin with a format version, and a release refuses one that it does
not know. `StoredFormatsTest` opens a data folder and a backup that each earlier release wrote; `scripts/make-format-fixture` makes
such files for a later release. An upgrade is one-way: an earlier release refuses a data folder that a later one has opened.

A backup is the line `switchyard backup`, a format byte, and frames. Each frame has its length and a CRC-32C. The first
holds the settings and epochs, the last the number of windows, and each between them one window.

## JVM options

[The compilers' options](compilers.md) have an entry of their own.
Each worker has a further 1 GiB, which `-Dswitchyard.workerHeap=2g` changes. For more logging, add
`-Dorg.slf4j.simpleLogger.log.org.apache.ratis=info`.
