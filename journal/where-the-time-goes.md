# Where the time goes

The main job at full size is 2M events/s for 40,000 tenants, with windows of 1m and 1h, 15 minutes of lateness, every default, and a guarded ramp of one hour that ends in a rollback.
It needs over 1 TB of disk, so one machine cannot run it. Each big change gets a table here, before the next thing to speed up is chosen.

## Release 0.6

The build was 2213ebee, on 2027-01-10. It is one run, on 60 two-core VMs in three zones, each with 25 GB of free disk. Three more machines of four cores sent requests of 1,000 events over TLS.
The VMs differ in speed, and their network is made of tunnels that run on their own cores. [release-0.6.csv](where-the-time-goes/release-0.6.csv) has each sender's every 10 s.
One sender's machine stalled at times, so each span takes the middle sender's figure.

**Every total was exact, over 7.9 billion events. But the machines mostly waited, and the job did not finish.**

### How long it took

The job is a stream, so its length is given: 70 minutes. Ingest stopped in the 53rd, when one log's disks were full and 35% of the cluster's disk was free. The rollback came after that, under no load.
The figures are of the 50 minutes before, and include the faults below.

| | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| The typical ack | 138 ms | 5 ms | A round trip of 2 ms to the leader, one to a follower, and a sync |
| The slowest 1% of acks, in the median 10 s | 375 ms | 5 ms | |
| The same, at the 90th percentile of spans, and in the worst | 1,180 and 3,800 ms | | |
| Spans of 10 s whose ack p99 passed 250 ms | 240 of 299 | 0 | |
| From `end + grace` to final: typical, and last | 178 and 2,700 ms | 15 ms | One tick, one commit and one read |
| Cores that nodes and workers used | 22.5 | 0.5 | 245 ns an event, summed from microbenchmarks of each step, without TLS |
| Bytes sent by nodes for an event | 410 | 110 | 37 bytes, forwarded once and copied twice |
| Bytes kept on disk for an event | 160 | 96 | Three times 20 bytes of entropy and 12 of fingerprint |

### What the machines did

| Percent of a machine's time | Half of them | 90% | The last |
| --- | --- | --- | --- |
| Computing, in the node | 18 | 23 | 28 |
| Computing, in workers | 0.4 | 0.5 | 0.8 |
| Sending (tunnels, and all other processes) | 16 | 19 | 22 |
| Waiting for the disk | 1 | 1 | 3 |
| Waiting for the host, which ran other guests | 6 | 16 | 23 |
| Idle: waiting for rounds and for each other | 56 | 64 | 72 |

Release 0.6 does not time a request's phases. [A shorter run](#a-requests-wait-by-phase) does.

### Why the last ones were last

- **A slower machine, and everyone waiting for it.** A mixed request has events for all 60 logs. At nearly every moment some host held its VM back, so even with no fault the p99 of a typical span was 280 to 370 ms. Control moved a leader 165 times to flee that.
- **A fault on one machine** reached every sender:

  | Fault | The worst span's ack p99 |
  | --- | --- |
  | Eight busy loops; 3% of packets lost; a disk held to 40 operations a second | 0.5; 0.7; 1.0 s, which calm spans also reached |
  | 200 ms added to its packets | 2.1 s |
  | Frozen for 30 s | 1.6 s, and 2.6 s as it came back |
  | Destroyed | 1.4 s, and 3.8 s while its replicas were rebuilt, which took 100 s |
  | A whole zone cut off for 90 s | 3.8 s, and 2.0 s as it came back |

- **More work.** Replicas are placed by count, so disks filled at anything from 1.4 to 8.1 MB/s. Once two replicas of one log were full, no request could complete. A shorter `--remember` bought 12 minutes.

### What follows

Machines that are idle for over half of the time gain little from cheaper events. They must coordinate differently: an ack should wait for one log, on a machine that the sender may choose.
Second, room must follow bytes. Third, an event's cost is 45 times its limit here, and 7 times on one machine.

### The commands

```sh
switchyard init n0=HOST@a n1=HOST@b ... && switchyard certs --charter charter.json
switchyard load --load meterline --part K/3 --prefix full --steps 100000,300000 --rate 666667 --reads 67 \
  --batch 1000 --threads 3 --connections 1024 --for 70m
switchyard deploy v2 && switchyard ramp start v2 --over 1h      # 100 s into the load
```

The load began at 05:42:26. The faults began at 05:53:06 (delay), 05:55:46 (disk), 06:02:03 (loops), 06:05:33 (loss), 06:08:33 (frozen), 06:10:51 (destroyed) and 06:18:46 (zone). Ingest stopped at 06:34:50.

## Two more questions

Both need separate machines: on one, the processes share cores and a disk, and no host stalls one of them alone.

1. At full size, in which phase does a request wait? And what does it gain, alone, if senders choose their node? The guess is little, since a sender can avoid a slow gateway but not a slow log.
   This needs the same 60 machines for a quarter of an hour.
2. What rate does each of 12 two-core machines hold through a ramp, with its memory of identities full, one machine stopped for 200 ms of each second, and an ack p99 under 250 ms?
   The guess is none, since 200 ms and a usual ack of 60 are over 250.

The build for both was 0.6's event path, with [the timing of phases and senders' choice](senders-choose.md) added. [The rig](where-the-time-goes/rig) ran them, and [compare.py](where-the-time-goes/compare.py) made the figures from [every 10 s](where-the-time-goes/spans). The stutters began at 08:22 (60 machines), 08:44 (12) and 08:54 (12, fuller).
**The hosts were much busier than in the run above:** they took 14% of the median machine's time and 52% of the last one's, against 6 and 23. So compare these figures only with each other.

## A request's wait by phase

This is the main job on 60 machines for 15 minutes, as far as its ramp's first step. All 1.7 billion events were exact in their minute windows. One machine stuttered in the last six minutes. [sixty-report.txt](where-the-time-goes/sixty-report.txt) is what one `load` printed.
The table has the six minutes before the stutter. Each figure is the median over senders and spans, so a column need not add up.

| Milliseconds | The typical request | The slowest 1% | Limit |
| --- | --- | --- | --- |
| In the sender, and on the way to the node and back | 16 | 56 | 2 |
| Reading, queueing, decoding and replying | 6 | 21 | 0.1 |
| The gateway's round | 18 | 33 | 0 |
| The relay's round | 13 | 13 | 0 |
| **Between nodes, on four hops** | **81** | 184 | 0 |
| **The leader's queue** | **90** | **266** | 0 |
| The leader's cut | 38 | 66 | 0 |
| The commit | 52 | 104 | 3 |
| All | 323 | 743, as the sum | 5 |
| **Of that, after half of its events had their verdicts** | **146** | **566** | 0 |

| Percent of a machine's time | Half of them | 90% | The last |
| --- | --- | --- | --- |
| Computing: the node; workers | 15; 0.5 | 18; 0.7 | 23; 1 |
| Sending and writing: the node in the kernel; tunnels and interrupts | 7; 17 | 8; 20 | 9; 24 |
| Waiting for the disk | 1 | 1 | 2 |
| Waiting for the host | 14 | 30 | 52 |
| Idle | 44 | 53 | 58 |

- **The last log is 45% of a typical wait, and three quarters of a slow one.** It is a different one every few spans. Of the five that held up most, one was the stutterer, and the others had lost 16 to 52% of their time to hosts. Control handed over 176 leaders and moved 51 replicas.
- **The rounds are a tenth.** They had been the first suspects, since their periods are known.
- **The leader's queue was a surprise.** It was 14 ms until the fourth minute, and 90 from then on. The likely cause is that control had [spread the largest tenants](wider-spread.md). After that, nearly every run asks another log's leader about some of its events, until `--remember` has passed, which is a day.
  The trail of this run was not kept, and its ramp began in the same minute. But on 12 machines the trail shows it: that phase rose from 0 to 8 ms within seconds of a widening, and fell back once those identities were forgotten. A cluster with the same ramp and no widening had no rise. At 120,000 events/s a machine, the 20 s after a widening, in which v2 was also deployed, had acks of up to 3 s.
- **A two-core node that leads two logs cuts only every 50 ms,** since its leaders share 40 entries a second. On 12 machines such nodes were the last of a typical request, with 37 ms in `cut`. So moving a leader from a sick machine to one that already leads slows every mixed request.

## What 12 machines hold

**At no rate did they hold an ack p99 under 250 ms,** with or without senders' choice. Every total was exact.

Three clusters of 12 ran side by side, each at one rate for ten minutes, with three senders, and a guarded ramp to 100% over the last eight. A node that led a log stuttered for the last six, which the table covers.

```sh
rig found RUN NODES... --no-tls --windows 10s,1m --lateness 1m --max-future 10s --retain-log 0 --remember 60s
rig node RUN NAME DATA -Xms1500m -Xmx1500m -XX:+AlwaysPreTouch -Dswitchyard.mostIdentities=CAP
rig load RUN K/3 ZONE RATE 10 RESULTS;  rig ramp RUN 8m;  rig stutter DATA 365
```

| Events/s a machine | Cap | The median and the fullest node held | Ack median, without and with choice | p99 of the typical span | The best span | Spans over 250 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 15,000 | 4.7M | 63%, 82% | 96; 95 | 452; 305 | 294; 267 | all 30 |
| 60,000 | 21M | 57%, 71% | 75; 82 | 285; 347 | 270; 264 | all 30 |
| 120,000 | 40M | 60%, 76% | 251; 244 | 835; 847 | 515; 466 | all 30 |
| 15,000 | 4.2M | 68%, 93% | 88; 91 | 582; 302 | 286; 258 | all 20 |
| 60,000 | 16.5M | 75%, 79% | 121; 87 | 510; 333 | 317; 281 | all 20 |

The last two rows are a second, fuller run, with four minutes of stutter. The last was on the machines of the third row. Hosts took 7 to 11% of the median machine's time, and up to 43% of one's. So this baseline has more than one sick machine, except in the second row, where the worst lost 18%.

- **What stands in the way:** the stutterer's log. A fifth of all requests meet its stop, so the p99 is 200 ms and a usual ack. `load` put 36 to 67% of the wait for the last log on that node. Control did not keep logs off it: it took one away in three of the five runs, and gave it one in four.
- **Memory cannot be evenly full.** The fullest node holds twice as many identities as the emptiest, and refuses events at its cap. A cap of 330 times the rate for each machine leaves it about 80% full, and 280 times up to 97%. Control then moves replicas, which made spans with a p99 of 2 to 5 s before the stutter began.
- With no cap and no stutter, the cluster at 120,000 had only 6 of 25 spans under 250 ms, through its ramp. [An earlier one](real-network.md), on calmer hosts and with no ramp, had held that rate.
- Senders' machines are held back too, one by 69%. Use three or more, and take the middle one.

## After the first changes

Three changes bear on the 12-machine figure: [leaders leave a machine that stalls](sick-machines.md), a leader commits on its own loop, and gateways send blocks between zones. The last is a default on arithmetic alone.
Two questions need separate machines again:

1. With one machine stuttering, do 12 now hold an ack p99 under 250 ms, at a rate that 0.6 could not?
2. Where the network uses the machines' own cores, do blocks between zones cost more than they save?

Three clusters of 12 take the three builds in turn, so that each build meets each set of machines.

Each ran 60,000 events/s a machine for six minutes, with the settings above, a cap of 17.5M identities, senders that choose, and a guarded ramp to 100% from the second minute to the last.
The builds were 0.6's event path with the timing of phases (9d9abc8a), and a7b1d707 with and without `-Dswitchyard.saveBytes=false`. The median node's identities reached about 80% of the cap, and the fullest's 81 to 99%. Every total was exact.

The leader of one log stuttered for the last three minutes, which the table covers, with every span. In the first round it did not, through a mistake in the script, so that round is the calm one. Hosts took 1 to 4% of the median machine.

| Build | Round | Ack median | p99 of the typical span | Of the worst | Spans over 250 ms, of 18 | Percent of the median machine: the node computing; sending; idle |
| --- | --- | --- | --- | --- | --- | --- |
| 0.6 | Calm | 48 | 81 | 100 | 0 | 14.7; 25.2; 57 |
| | Stutter | 58 | 262 | 387 | **17** | 16.0; 25.7; 50 |
| | Stutter | 66 | 284 | 315 | **18** | 16.6; 25.7; 51 |
| Blocks, the default | Calm | 50 | 111 | 251 | 1 | 16.6; 23.7; 55 |
| | Stutter | 53 | 99 | 320 | 2 | 15.9; 23.6; 53 |
| | Stutter | 50 | 80 | 284 | 1 | 17.7; 24.6; 52 |
| Rows | Calm | 47 | 75 | 273 | 1 | 15.2; 24.2; 54 |
| | Stutter | 54 | 120 | 252 | 1 | 16.1; 25.9; 51 |
| | Stutter | 54 | 126 | 432 | 2 | 14.6; 24.4; 49 |

The shares are of the whole six minutes. Sending is the node's time in the kernel, with interrupts and the network's tunnels. The disk took 1 to 1.5%. The limit of an ack is still 5 ms.

1. **A stutter now costs one span, where it cost all.** The worst span of each of the four runs was the one in which the stutter began. After it, the stutterer led nothing, and the p99 was near a calm cluster's.
   No higher rate was tried, so this is a floor of 60,000 a machine against a target of 300,000, and only for a cluster that has settled.
2. **Blocks between zones are a draw.** The node computes about a tenth more and the tunnels use less, and the sums are within the runs' spread. So the default stays, for the traffic's price and not for speed.

**What stands in the way now.**

- **The first three minutes, in every build.** 5 to 8 of their 18 spans were over 250 ms, and the worst had 0.6 to 2.5 s. In them the code is cold, a large tenant is spread, v2 is deployed, and control moves about ten replicas, some of them twice, as identities fill.
  These runs do not tell the four apart. In the one report that was read for it, the slowest 1% spent 360 of 540 ms in the leader's queue.
- **A typical ack is mostly rounds:** 12 ms in the gateway's, and 20 in the leader's cut, against 6 for the commit and 5 on the network. Machines are still idle for half of the time. [The inbox](inbox.md) is meant to take both waits out of the ack.

**An event's cost has not moved.** Three warm nodes on one idle machine took 2M events/s through a guarded ramp, in alternate runs with one generator: `bench --warm 30s --windows 10s --warm-up 10s --seconds 15 --rate 2000000`. All were exact.

| | CPU-s a million | Ack p99, ms |
| --- | --- | --- |
| 0.6 | 2.52, 2.47, 2.28 | 36, 114, 27 |
| 08596fea | 2.58, 2.30, 2.24 | 88, 32, 28 |

The main job at full size next ran with stored acks.

## With stored acks

The build was 81d16a4a. It is one run, on 69 two-core VMs in three zones with 25 GB of free disk each, and six senders of four cores. The load, TLS, the ramp and the faults were those of 0.6's run, with `--acks stored --choose on`.
0.6 had 60 machines, which its disks did not outlast, so the two differ by more than the build. [stored-spans.txt](where-the-time-goes/stored-spans.txt) has every 10 s, and [stored-report.txt](where-the-time-goes/stored-report.txt) is what one `load` printed.

**The job ran whole for the first time: 70 minutes, and a rollback from 100% under load. All 8.2 billion events were exact. Acks are eight times as quick, and the cores are no fewer.**

| The 69 minutes at the full rate, with the faults | 0.6 | Stored acks | Target | Limit |
| --- | --- | --- | --- | --- |
| The typical ack | 138 ms | **17 ms** | 30, met | 5 |
| The slowest 1% of acks: in the median 10 s; at the 90th percentile; in the worst | 375; 1,180; 3,800 | **52; 79; 3,306** | | 5 |
| Spans whose ack p99 passed 100 ms | all | 17 of 414, or 4% | 2%, **missed** | 0 |
| Those over 250 ms; over 1 s | 240 of 299 | 1; 1 | none over 1 s, **missed** | 0 |
| From `end + grace` to final: typical; 90%; last | 178; -; 2,700 | 251; 496; 4,051 | 300, met | 15 |
| Cores that nodes and workers used | 22.5 | 25.1 | 11, **missed** | 0.5 |
| Bytes sent by nodes for an event | 410 | 346, with moved replicas | | 110 |
| Bytes kept on disk for an event | 160 | 145 | | 96 |

The limits are counted as above. A span's figure is the slower of the two middle senders'. Each sender alone had 2 to 189 spans over 100 ms, and in 236 at least one of the six did.
The host took 57% of one sender's machine for a while near the end, and its acks then took up to 30 s.

| Milliseconds | The typical request | The slowest 1% | Limit |
| --- | --- | --- | --- |
| In the sender, and on the way to the node and back | 4.9 | 16.7 | 2 |
| Reading, decoding and replying | 2.6 | 6.0 | 0.1 |
| **Storing: the wait for the inbox's next entry, and its commit** | **9.7** | **38.5** | 3 |

| Percent of a machine's time | Half of them | 90% | The last |
| --- | --- | --- | --- |
| Computing: the node; workers | 12.7; 0.4 | 14.6; 0.5 | 17.7; 0.5 |
| Sending and writing: the node in the kernel; tunnels and interrupts | 5.1; 14.6 | 5.9; 16.2 | 6.8; 19.7 |
| Waiting for the disk | 1.2 | 1.5 | 3.1 |
| Waiting for the host | 4.9 | 12.2 | 30.2 |
| Idle | 60 | 66 | 69 |

Idle machines now wait for work, and not for each other: 29,000 events/s is a fifth of [what one holds](twelve-machines.md).

### Why the last ones were last

| Fault | The worst span's ack p99, in 0.6 | With stored acks |
| --- | --- | --- |
| 200 ms added to one machine's packets | 2.1 s | 126 ms |
| A disk held to 40 operations a second | 1.0 s | 56 ms |
| Eight busy loops; 3% of packets lost | 0.5; 0.7 s | 51; 47 ms |
| Frozen for 30 s, and its return | 2.6 s | 58 ms |
| Destroyed, and its replicas rebuilt | 3.8 s | 94 ms |
| A zone of 23 cut off for 90 s | 3.8 s | 148 ms |
| **That zone's return** | 2.0 s | **3.3 s** |
| The rollback | under no load | 57 ms |

- **The zone's return is the one bad span,** for every sender. The likely cause is that senders go back to its nodes at once, while those have no inbox yet and are catching up. That was not traced.
- **Ten of the 17 spans came in the minutes when hosts took 20 to 57% of three senders' machines.** Of the rest, two were the zone's, and three came together as the delay began and two other clusters started, maybe on the same hosts.
- **Replicas moved 430 times, and there are only 207.** One log moved 11 times. In the 22 minutes after the zone's return about ten moved each minute, and windows took up to 4 s to turn final, where 0.4 had been the worst.
  That build lacked [the damping of moves](room-follows-growth.md#wrong-guesses). The disks did end even, with 7 to 9 GB free.

### What stands in the way of 11 cores

The cost is in messages, and so goes by machines and not by events. A node uses 0.37 of a core at 29,000 events/s, and 0.72 at 155,000 in a cluster of 12.
It sends about 1,000 packets a second. In a short trial before, half of them had data, and one machine switched threads 12,000 times a second. In a profile, calls between nodes were 31% of the node, and the writers of inboxes 14%, most of both in the kernel. Taking requests was 13%, and homes 15%.
No one kind of message dominates: an inbox entry for nearly each request, deliveries through relays, the homes' entries, and the questions that follow a widening.

By arithmetic, the same load on 24 machines would need about 12 cores, but its disks would fill in half an hour. On 69, the ways left are to send to fewer nodes, so that fewer inboxes each have more, or slower rounds, which spend the 2 s of slack that keep windows prompt. Neither was tried.
