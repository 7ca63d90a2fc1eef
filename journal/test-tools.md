# The test tools of release 0.3

This is a record of what the simulator, `chaos`, `bench` and `load` vary and check, and of what they cannot see.
[Testing](../docs/testing.md) says how to run them.

## Kinds of tests

| kind | where | what it shows |
| --- | --- | --- |
| Unit and property tests | each module | Formats round-trip, sums equal `BigDecimal`'s, routing follows the rule of ownership, and control allows and refuses the right commands. Random inputs come from fixed seeds. |
| Fuzz tests | `protocol`, `client`, `core` | Damaged JSON, frames and event runs are refused, and harm nothing else. |
| Purity | `core` (`PurityTest`) | The core uses no thread, socket, file, clock, unseeded randomness, Ratis or Netty. |
| Simulation | `simulator` | The promises hold in 1,000 seeded runs full of faults, and on 1,000 nodes. See below. |
| Scripted faults | `simulator` | Exact totals at real window sizes after silent partitions, paused and zombie workers, lost replies and replays. |
| Replicated logs | `raft` | Real Ratis groups lose nothing to crashes, old or empty disks, damaged logs and moves. `-Dtest=RandomFaultsTest -Dfaults=N -Dseed=N` gives a longer or another run. |
| Real processes | `system-tests` | The command line, HTTP, the Java client, ramps, membership, TLS and connectors, on a cluster of node processes. |
| Faults on real processes | `./switchyard chaos` | What clients sent and were told, checked against each promise while nodes fail. |
| Load | `./switchyard bench`, `load` | Every total is exact at full rate. See load testing. |
| Published artifacts | `scripts/check-artifacts` | An outside project builds against the job API and the client. |

## What checks each promise

The last column names the check in `switchyard chaos`, then the checker in the simulator.

| promise | checked by |
| --- | --- |
| `accepted` and `duplicate` mean that 2 of 3 replicas have the event on disk. A refused attempt adds nothing. | `VERDICTS`, `EventsCountOnce` |
| Every accepted event counts exactly once, through any ramp, rollback or crash. | `EXACTLY_ONCE`, `FinalIsExact` |
| So it does in `max`, `min`, `latest` and `distinct` meters, by dimension. Over a span, a distinct value counts once. | `METERS`, `FinalIsExact` |
| A window is final only once every owner has committed. It then counts exactly the events logged before `as_of`. | `FINAL_IN_TIME`, `EXACTLY_ONCE`, `FinalIsExact` |
| A late event amends a window only within `lateness`, and raises its version. One version means the same numbers on every node. | `VERDICTS`, `ONE_VERSION`, `VersionsOnlyRise` |
| No later read, through any node, gives a lower version, `pending` after final, or unsealed after sealed. | `NO_BACKWARD_READ`, `VersionsOnlyRise` |
| A sealed reply never changes. | `SEALED`, `FinalIsExact` |
| An `adjusted` event is in the adjustments of each window size exactly once, and in no total. An adjustment never changes. | `ADJUSTMENTS`, `AdjustmentsAreExact` |
| Each bucket of a window has one recorded owner from the moment that the window opens. | `OWNERS`, `OwnersAreFixed` |
| In a guarded ramp, no window seals with a candidate's row that differs from the base's. | `GUARD`, `BadRowsNeverSeal` |
| A command that is done takes effect when its reply says, and no earlier step lands after it. | `COMMANDS`, `CommandsHold` |
| A ramp has one candidate, and a step either keeps all of its buckets or only gives some back. | | `COMMANDS` |
| The feed of changes has the same positions on every node, runs ahead of no read, and lists every sealed window that has rows. | `FEED` |
| Log time never goes back, and never runs ahead of real time. | `LOG_TIME`, `Referee` |
| When the faults end, every event gets a verdict, every window seals, every replica catches up, and every node that is up answers reads. | `RECOVERY`, the liveness phase |

These tests aim at single cases:

| case | test |
| --- | --- |
| Crashes, a one-way cut, and old, empty and torn disks under a ramp | `ChaosTest` |
| Overload, and no memory for more identities | `OverloadTest`, `FullMemoryTest` |
| A resend long after `lateness`, through restarts and replaced disks | `LongMemoryTest` |
| Only two replicas hold an event, one comes back old, and the other is away | `RejoinTest` |
| An old disk after replicas have moved | `MoveTest` |
| Torn and bit-flipped logs | `DamageTest` |
| A leader is lost, or damage is found, while a replica loads | `LoadingTest` |
| A leader dies between replication and the ack | `JavaClientTest` |
| A ramp reaches some partitions late; a worker replays hours | `SlowPartitionTest`, `OldVersionTest` |
| A job that misuses threads or floods meters; millions of rows; stalled readers | `HostileJobsTest`, `ManyRowsTest`, `SpillTest` |
| Fast clocks, clocks that jump, a hanging DNS, certificates that end | `ParkingTest`, `ClockJumpTest`, `HostLookupTest`, `CertificateRenewalTest` |
| Odd amounts, gzip, bounds and refused events | `AmountsTest`, `HttpPortTest`, `RoutesTest`, `RefusalsTest` |
| Kafka is truncated or rewound; a sink freezes; alerts fire | `KafkaRecoveryTest`, `ExactInvoiceTest`, `PostgresSinkTest`, `AlertsTest` |
| A candidate that is wrong on rare or late events, or on one meter | `BadVersionTest`, `ExpectedDiffTest` |
| The checker catches a doctored record | `CheckerTest` |

## The simulator

```
simulator/simulate 1 1000       # seeds 1 to 1,000, on every core; a third argument sets the threads
simulator/simulate 30           # one seed, with its faults and commands printed
simulator/mistakes.py           # checks that the simulator catches known mistakes
```

It runs the production state machines of `core`, with the code that feeds workers and sends their commits, on one thread, in simulated time. A seed fixes the settings and
everything that happens, so a failing seed fails the same way every time on that commit.

A run has 50 simulated seconds of events, reads, commands and faults. Then the faults end. Every call must be answered,
every window must seal, and all replicas of control and of the ledger must agree.

| part | what varies |
| --- | --- |
| Settings | 3 to 5 nodes, 1 to 6 logs, 1 to 3 ledger shards, window sizes, lateness, grace, flush interval and retention |
| Logs | Leaders lag, and are deposed without knowing. An entry in doubt is dropped, committed, or committed later and out of order. Replicas apply entries seconds late, and restart from snapshots, trimmed logs and empty disks. |
| Network | Messages are lost, delayed, repeated and reordered. Nodes are cut off one way or both. |
| Machines | Crashes, freezes, a ledger short of memory, one wrong clock, jumps of all clocks, lost uptimes, and outages of up to 30 days |
| Workers | They stall, die, replay the whole log, come back as zombies, throw on a rare event, and send one row a chunk. A node loses all of its workers' commits for seconds. |
| Splits | The logs double once or twice, at any moment. |
| Operator | Deploys, ramp steps, plans with shadows, pauses and rollbacks that race a step, patches, recomputes, waivers and retirements. Some candidates are wrong only on rare or late events. |
| Events | Resends with and without changes; late, early and boundary times; decimals of every size |
| Reads | A reader waits up to 5 s between the ledger's root and a shard, and may ask a shard's follower. |

The checkers are in `simulator.check`. They work out accepted events, owners and totals from the committed logs and from
what clients sent, with their own rules and arithmetic.

| checker | what must hold |
| --- | --- |
| `EventsCountOnce` | Each verdict is true of the log. An identity is accepted once for as long as it must be remembered. |
| `TooLateIsCertain` | An event that is `too_late` without `may_have_counted` has never counted, whatever each replica has forgotten. |
| `FinalIsExact` | A final reply counts exactly the events logged before its `as_of`, as their owners compute them. |
| `VersionsOnlyRise` | A version counts the ticks that amended the window. No read is older than the last commit before it began. |
| `OwnersAreFixed` | A window belongs to the last epoch committed before it opened. |
| `CommandsHold` | An acknowledged epoch is committed. No step follows a pause or a rollback. A version retires only after its windows seal. |
| `OneVersionOneAnswer` | One version of a window always means the same numbers. |
| `BadRowsNeverSeal` | A guarded window seals only with the base's rows. |
| `ShadowsAreFair` | A comparison finds exactly the rows that two versions compute differently. |
| `Referee` | Log time never goes back, and never runs ahead of real time. |

The simulator models Raft, the disks and the code in `server` that hosts the core, and does not move replicas. The `raft`
tests, the system tests and `switchyard chaos` cover those.

`mistakes.py` edits a scratch copy of the source, one mistake at a time, and runs the test that `mistakes.json` names for it. It exits non-zero
if a mistake survives. When you add a safeguard to the core, add its removal there.

## `chaos`

```sh
./switchyard chaos                                  # every fault once, on 4 local nodes: about 5 minutes
./switchyard chaos --seed 7 --for 30m --nodes 5
./switchyard chaos --faults kill,freeze --commands ramps
```

It sends events over HTTP and the Java client: resent, late, early, backfilled, on window boundaries, and with awkward decimals. It
reads windows, owners, usage, the feed and status through every node. An operator deploys, ramps, rolls back, retires, and breaks
and patches jobs. Each version multiplies values by its own number, so a total from the wrong one shows.
Guarded candidates are wrong only on rare or late events.

A tenth as many events again are gauges, with a level, a region and a user that are each missing now and then. The stock job meters them by
definitions, and the operator's jar through the job API, with every aggregate. A guarded candidate gets their counts and sums right and the
rest wrong. Gauges are not backfilled, and are not sent with `--commands none`.

All of that goes into a record, which is then checked. The checker works from the record alone, and shares no
aggregation code with the nodes. The command exits 1 if a promise is broken, and keeps the record and the nodes' logs.

| option | default | meaning |
| --- | --- | --- |
| `--for TIME` | `2m` | How long to go on. Each fault gets one turn in any case. |
| `--seed N` | 1 | Fixes the events and the order of faults. An even one also shards the ledger. Real processes do not replay exactly. |
| `--faults LIST` | all | See below. |
| `--commands none\|ramps\|all` | `all` | `ramps` breaks no jobs. |
| `--rate N` | 1000 | Recorded events a second, up to 20,000. Checking takes about 1 KB of memory for each event. |
| `--nodes N`, `--port PORT` | 4, a free one | Its cluster. |
| `--record FILE`, `--check FILE` | | Keeps the record, or only checks one. It is gzipped JSON Lines. |

Faults strike at ramp steps and window boundaries, and mostly at the leader of control or of the ledger.

| faults | what they do |
| --- | --- |
| `kill`, `kill_two`, `kill_all`, `kill_workers` | SIGKILL. |
| `freeze`, `long_freeze`, `freeze_all` | SIGSTOP for a few seconds, or for 70. |
| `cut`, `one_way_cut`, `pair_cut` | Proxies between the nodes hold their bytes back. Clients still reach every node. |
| `empty_disk`, `old_disk`, `old_disk_alone`, `old_disk_after_move` | Also when the only other copy is away, and after the node's replicas have moved. Logs are trimmed after 15 s. |
| `torn_logs`, `flipped_logs`, `flipped_files` | Cuts logs short, or flips bits in logs or in any file. |
| `full_disk` | Makes every write fail, with `prlimit`. |
| `clock_skew` | One node is 90 s off, also while another is down. |
| `hostile_tenant`, `stalled_readers` | A sender puts UUIDs in 300,000 events' meters and tenants. Then 40 readers ask one node for that window, and read nothing. |
| `hostile_job` | The version with the most buckets throws, hangs, exits, hoards memory, misuses threads or floods meters, until it is patched. |

### On separate machines

With `--url` or `--dir` it inflicts nothing, so that power, network and disk faults can come from outside. Use a
cluster that bills nobody and that nobody else ramps, with short windows, since the run waits for the last one to seal. End the faults before
`--for` does, keep the recorder's clock within a second of the nodes', and run `switchyard load` beside it for volume.

```sh
./switchyard chaos --url "$SWITCHYARD_URL" --for 10m --json
```

The JSON also lists each gap in acks, each late window and each time that a replica was behind.

### What the checker cannot see

- It reads only its own 48 tenants, sends only valid events, and does not read the list of refused late ones.
- If an event's ack was lost, its `logged_at` is known only within bounds. It may count or not in reads between them.
  With over 14 such events in one row, that row's sum is checked only against the least and the most that they can add.
  A sealed window has none of these, apart from events whose last verdict left their fate open (`undecided`).

## `bench`

```
./switchyard bench                                  # Meterline's load: 1M JSON events/s over HTTP, through a guarded ramp
./switchyard bench --load small-senders --kill --json
./switchyard bench --nodes-of ../old/switchyard     # the same load on another build's nodes
```

A run has these phases, then waits for its last windows and checks them. In all it takes 2 to 3 minutes more than `--seconds`.

| phase | length | what happens |
| --- | --- | --- |
| warm-up | `--warm-up`, by default lateness + 10 s, up to the next window | Not measured. The JVMs compile. |
| one version | up to 20 s | `v1` owns everything. `v2` is deployed and idle. |
| in shadow | about 40 s | `v2` shadows all traffic, until the guard lets it take a step. |
| two versions | `--seconds`, by default 30 | `v2` owns half of the traffic, and `v1` shadows that half. `--kill` kills the ledger's leader a third of the way in. |

`v1` is the stock job, and `v2` a job from a jar that reads two fields of every event. `--base-job` and `--job` change that.
`--ramp step` moves the traffic with no guard and no shadow, and `--ramp none` leaves it with `v1`.

The cluster differs from production in three ways, so that a short run reaches a steady state: windows are `10s,1m`
(`--windows`), lateness is `15s` (`--lateness`), and the log is trimmed as soon as nothing needs it. `--nodes`,
`--partitions`, `--spread`, `--ledger-shards`, `--tls`, `--port`, `--data` and `--up` set the rest. Put `--data` on the disk that you want to measure.

| JSON field | meaning |
| --- | --- |
| `events_per_s` | New events accepted each second, with two versions. Resends are sent but not counted. |
| `cpu_s_per_million` | User and kernel time of all nodes and workers in that phase. It includes serving the verifier's reads, and leaves out the generator. |
| `ack_p99_ms` | From when a batch was due to be sent until its last verdict, over all phases. Flat out, this is mostly time in the sender's queue, so use `--rate`. |
| `ack_gap_ms` | The longest time in which no batch was answered. |
| `final_p99_ms`, `final_max_ms` | From real time `end + grace` until a waiting reader has `final`. There is one sample a window (`final_samples`), so in a short run p99 is the maximum. |
| `exact` | Whether every check below passed. |
| `one_version`, `shadow`, `two_versions` | Rate, busy cores, disk writes, and CPU for each million events by nodes, workers and generator. |
| `whole` | Percentiles of acks, of time to final, and of reads of one tenant and of all tenants. |
| `memory`, `idle_cores` | Resident MiB and threads at the end, and the cores used once the load has ended. |
| `check`, `ran_with`, `notes` | The verifier's counts, and every setting. |

## `load`

```
./switchyard load --dir DIR --rate 100000 --for 70m --wait-sealed --scale v2=1000
SWITCHYARD_TOKEN=... ./switchyard load --url https://a:7400,https://b:7400 --ca ca.pem --part 3/8
```

**The made-up usage stays in the cluster's history.** Its tenants are named `PREFIX-N`; the prefix is random
unless you give `--prefix`. Other tenants' rows are ignored, so other traffic may run beside it. The token must be allowed
to ingest and to read all tenants.

- Progress, and any broken promise, goes to standard error every `--every`.
- Without `--wait-sealed` it ends once every event has been checked in its smallest window. Larger windows that are still
  open are counted in `windows_unchecked`.
- The verifier knows only the stock job. It takes each version's `scale` as it first sees it in `status`, unless you give
  `--scale VERSION=N`.
- `--part K/N` lets N copies load one cluster. Each has `--tenants` tenants in its own range of buckets, and downloads only
  that range's rows. With more than about 4,096 ÷ logs copies, one copy no longer reaches every log.
- Its clock must be within 2 s of the cluster's, and time to final is only as good as that clock.

## The shape of the load

`--load NAME` sets the defaults of the other options. `bench` uses `meterline`, and `load` uses `bare`.

| load | events/s | sent as |
| --- | --- | --- |
| `meterline` | 1M | About 250 bytes of JSON with four more `data` fields, 4,000 sources, UUIDs and text ids, 3 decimals, and 20 reads a second. `bench` uses 200 partitions. |
| `small-senders` | 200,000 | Likewise, but 4,000 connections, 10 to 60 events a request, 30% gzipped, six kinds of fields, 400,000 tenants and 25% late. |
| `huge-tenant` | 200,000 | As `meterline`, but one tenant sends 60%, and the rate is five times as high for 3 s of each minute. |
| `bare` | flat out | Through the Java client, with no `data`. `bench` uses the default partitions, and one unguarded step to the stock job with `scale=1000`. |

| option | in `bare` | |
| --- | --- | --- |
| `--via client\|http` | `client` | |
| `--rate N` | 0, flat out | Open loop: the schedule never waits for the cluster. |
| `--sources N`, `--gzipped PERCENT` | 16 and 0 | |
| `--tenants N`, `--meters N` | 40,000 and 4 | The tenant of rank r sends in proportion to 1/r. |
| `--resent PERCENT` | 1 | An accepted event's identity, with another value, up to half of lateness afterwards. |
| `--late PERCENT`, `--early PERCENT` | 2 and 0 | Spread evenly over 90% of lateness, or of max-future. |
| `--stray PERCENT` | 0 | Two hours outside those limits. They must be refused. |
| `--huge PERCENT` | its Zipf share | The largest tenant's share. |
| `--burst FACTOR` | 1 | Multiplies `--rate` in the first 3 s of each minute. |
| `--skew TIME` | 0 | Each source has its own clock error, up to this much. |
| `--decimals N` | 0 | Digits after the point. |
| `--batch N` or `LOW-HIGH` | 5 ms of a thread's events | Events in a request. At most 1,000 over HTTP and 4,000 through the client by default. |
| `--connections N` | 256 | HTTP connections, each with one request at a time. Try `--connections 4000 --batch 1-100`. |
| `--threads N`, `--seed N` | 1 to 4, and 1 | The seed fixes each thread's tenants, ids and values. Times come from the clock. |
| `--reads N` | 0 | More reads of single tenants each second, at random moments. Checking alone makes too few for a p99. |
| `--recheck TIME` | `10s` | How often all rows of some amended window are read again. |

An event without a verdict is sent again until it has one.

## What `bench` and `load` check

The verifier adds up what it sent and was told, with none of the cluster's aggregation code. It reads all rows of each
window when it turns final, when it seals, after the last event, and now and then in between. It also reads single tenants
several times a second. Reads go through different nodes in turn.

- A final reply holds exactly the events with `logged_at < as_of`, each as its owner computes it.
- Each row has the owner that the window's `owners` names for its bucket, and `owners` never changes.
- A version never goes back, one version always has the same numbers, and a sealed reply never changes.
- A resend is never accepted, a new event is never a `duplicate`, and no event is accepted out of time or refused in time.

Two cases are checked within bounds. An event whose first attempt got no answer and whose second was a `duplicate` has no
known `logged_at`: a read whose `as_of` falls while it was under way may hold it or not, and every later or sealed read must.
An event that is still without a verdict, or is refused after being in doubt for longer than lateness, may count or not.
Those are reported as `unresolved`.

Memory is 16 bytes for each tenant and meter in each unsealed window, plus 32 bytes for each late event until its window is next read.

## A load in a test

```java
try (Load load = Load.start(endpoints, new LoadPlan(new Shape().tenants(500)).rate(5_000).scale("v2", scale))) {
    // ramp, kill, roll back
    load.sendAt(tenMinutesAgo, 100);
    load.finish(Load.Until.SEALED, Duration.ofMinutes(1)).requireExact();
}
```
