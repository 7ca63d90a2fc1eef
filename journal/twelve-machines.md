# What twelve machines hold, with stored acks

## The questions

These were written before any machine was started. On one machine the nodes share cores and a disk, and the network costs nothing.

1. What rate does each of 12 two-core machines hold through a guarded ramp, with stored acks, mixed tenants, a capped memory of identities full, one machine stopped for 200 ms of each second, and an ack p99 under 250 ms?
   A rate is held only if windows also stay prompt and the inboxes do not grow. The guess is 150,000 events/s, where the cores run out.
2. Where does a machine's time go at that rate, and what does removing the largest part gain?
3. What do judged acks hold by the same method, in this build and in 0.6?

Two more need the main job's own size, since deliveries pass through relays only above 46 nodes:

4. Do stored acks work through the grid, with TLS? A few minutes answer that.
5. Does the main job hold whole with stored acks, through the faults of 0.6's run, and where does its time go?

[The main job's answer](where-the-time-goes.md#with-stored-acks) is with its earlier tables.

## The method

[The rig](where-the-time-goes/rig) ran two clusters side by side, each with three senders that choose their nodes. [spans.py](twelve-machines/spans.py) and [machine.py](twelve-machines/machine.py) made the figures.

```sh
rig found RUN NODES... --no-tls --windows 10s,1m --lateness 1m --max-future 10s --retain-log 0 --remember 60s      # three zones
rig node RUN NAME DATA -Xms1500m -Xmx1500m -XX:+AlwaysPreTouch -Dswitchyard.mostIdentities=CAP     # 330 times a machine's rate
STEPS=... THREADS=4 CHOOSE=on rig load RUN K/3 ZONE RATE 7 RESULTS --step-time 25s --acks stored
rig stutter DATA 283      # on a log's leader, from 140 s on
rig ramp RUN 180s         # at 170 s; it reaches 100% before the load ends
```

Four steps lead up to the rate in the first 100 s. The figures cover every span from the stutter's start to the end, so they include the deploy, and leave out the cold start.

**The machines decide a fifth of the result.** The same build at the same rate left one cluster's median machine idle for 30% of its time, and the other's for 15%.
The main job ran at the same time, maybe on the same hosts: spans of each went bad when the other started or copied logs.

## The answer

**Each machine holds 140,000 events/s: three runs of three, in every span. The target of 300,000 is missed.** 155,000 held in one run of two. Judged acks held no rate that was tried, and neither did 0.6.
Every total of these runs was exact, and every ramp reached 100%. The build was 283ef7db, with the change of 15949536. A rate includes 1% of resends.

| Acks | Events/s a machine | Cluster | Ack median | p99 of the typical span | Of the worst | Spans over 250 ms | To final: median, worst | The median machine: idle, taken by the host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Stored | **140,000** | A | 38 | 108 | 190 | **0** of 29 | 198; 581 | 31%; 3% |
| | | B | 35 | 97 | 224 | **0** | 156; 331 | 36%; 3% |
| | | A | 41 | 117 | 217 | **0** | 293; 591 | 31%; 3% |
| | 155,000 | A | 46 | 178 | 385 | 3 | 248; 786 | 26%; 4% |
| | | B | 37 | 100 | 168 | **0** | 128; 222 | 32%; 3% |
| | 165,000 | B | 42 | 132 | 686 | 6 of 27 | 176; 710 | 30%; 4% |
| | 170,000 | B | 51 | 190 | 848 | 8 | 238; 4,899 | 26%; 5% |
| Judged | 60,000 | A | 57 | 178 | 394 | 6 | 128; 290 | 55%; 4% |
| | 90,000 | B | 59 | 148 | 3,004 | 9 | 52; 252 | 47%; 4% |
| | 130,000 | B | 66 | 475 | 3,914 | 28 | 84; 778 | 37%; 3% |
| Judged, release 0.6 | 60,000 | A | 76 | 316 | 394 | 29 | 156; 307 | 49%; 6% |

Times are in milliseconds, and [spans/](twelve-machines/spans) has every 10 s. In each run the host took 14 to 48% of one machine, so more than one was sick. At 165,000 the stutter and the deploy began together.

- **Memory was not brim-full.** The median node held 64% of its cap, and the fullest 75 to 80%. Two to four replicas moved in each stored run. With a cap a tenth tighter, 175,000 [collapsed](#past-the-limit-it-falls-off-a-cliff), and nothing lower was tried.
- **The cold start still misses the bound.** The first span of every run had a p99 of 1 to 4 s, at 20,000. With stored acks the rest of the warm-up no longer does: in the three runs at 140,000, its worst later span had 173 ms, the widening included.
- **Judged acks are worse here than [the same rate was before](where-the-time-goes.md#after-the-first-changes),** when 1 or 2 spans of 18 missed. These runs include the deploy, and their hosts took more. A regression is not ruled out.
  At 130,000 the slowest 1% spent 285 ms in some leader's queue, a different one each time. A wall-clock profile at 90,000 showed no wait on the leader's own thread, which leaves its searches of the disk and its questions to other logs.

### What stands in the way

The median machine of B at 155,000, with the node's threads in the shares of a profile at 165,000:

| | Percent of the machine | µs an event |
| --- | --- | --- |
| The tunnels and interrupts, for 260 bytes of JSON in and 190 bytes between nodes | 27 | 3.5 |
| Taking a request: HTTP, scanning, packing | 7.5 | 1.0 |
| The inbox: sorting by home, entries, its log's writers | 7 | 0.9 |
| A home's leader: reading the run, filters, the block | 8.5 | 1.1 |
| Followers' fingerprints, identity files, the log's writers | 5.5 | 0.7 |
| Calls between nodes | 3 | 0.4 |
| Compilers, reads and the rest of the node | 3.5 | 0.4 |
| Workers, for both versions | 1.5 | 0.2 |
| The disk, the host, and idle | 36.5 | |
| **All that is used** | 63.5 | **8.2** |

The p99 holds while about 30% is idle. So 300,000 needs 4.2 µs an event. **The node and its workers alone take 4.7, and no part of them is over a quarter.** The tunnels add 3.5, which a real network card would mostly not.
So no one change reaches the target on these machines. The largest that are left, by arithmetic: copying an inbox's entry to the second follower only if the first is slow (0.45 µs), and [walking an event fewer times](cost-of-a-stored-event.md).

## How it got there

These runs stepped the rate up every 40 s, with the stutter and a ramp, and a cap that was reached only at the top. So they flatter a build: memory was mostly empty, and the ramp young.
Each row is on other machines.

| Build | The last step with a typical p99 under 250 ms | The most that it carried | Bytes that nodes sent for an event |
| --- | --- | --- | --- |
| Inboxes of rows, and an entry for each request | 120,000 | Windows fell behind from 160,000 | 500 |
| The same, with judged acks | 80,000 | 200,000 to 220,000 | 280 |
| Inboxes of blocks, an entry each 25 ms, few entries at homes | 120,000 | 180,000 to 190,000 | 330 |
| And senders spare busy nodes | 150,000 | 200,000 | 300 |
| And sorted before the store, gzipped replies, rounds out of step, inboxes placed evenly | 175,000 and 200,000 | 190,000 and 215,000 | 190 |

### Bytes and messages are the cost

The first profile had the tunnels at 25% of a machine, and the node's own time in the kernel at 11%. A bare TCP sender between two such machines showed why. Two pairs differed threefold, so these are rough.

| | CPU at each end |
| --- | --- |
| A byte | 2 to 8 ns, about 4.5 |
| A small message | 40 to 650 µs, about 150 |
| A write with its sync | 250 µs, and 0.5 ns a byte |

So a row of 104 bytes, copied to two followers and delivered once, cost 3 µs on the wire: as much as all of the Java code. That ordered the work: blocks in the inbox, fewer entries, smaller replies.

### Senders spare busy nodes

At 120,000 the median machine was idle for 24% of its time, and the busiest for 5%. With 12 logs on 11 well machines one leads two, and hosts hold others back.
Such a node still answers a stored ack promptly, while its logs fall behind. So choosing by delay moved nothing.

| Option | Verdict |
| --- | --- |
| More and smaller logs, so that leaders divide evenly | Not tried. It adds entries, and does nothing about a slow host. |
| Of two nodes, take the one with the emptier cores | Not tried. Readings are half a second old and requests are half of a node's work, so it would swing between none and double. |
| A busy node delays its replies | Not tried. It would move any balancer, but spends the very time that is bounded. |
| **Replies say how busy the node is, and a sender slowly lowers the share of each that is over 75% and the median** | Chosen. Below 75% nothing changes, so traffic stays in its zone. |

Side by side, with the same nodes' build, and senders with and without it, at 200,000:

| | Idle: the busiest machine, the median | Ack median | Ack p99 of the typical span | At 225,000 |
| --- | --- | --- | --- | --- |
| Without | 3%, 5% | 195 ms | 1,243 ms | Acks of 3 s, windows a minute late |
| With | 14%, 17% | 58 ms | 649 ms | Acks of 0.2 s, windows up to 10 s late |

That overstates it. The first cluster's hosts took 13% against 8%, and one sender of the second was slow, so it was offered 6% less. What it shows is the spread: at 150,000 the busiest was 14 points from the median without, and 7 with.

The first version sent the stutterer *more*, since it leads nothing and is idle, and among busy nodes its delays do not stand out. A node that control calls stalling now says 100. That change was not measured alone.

### Smaller changes, not measured alone

- **Inboxes are placed on the nodes that follow least.** Each had taken its owner's first log's nodes, so one machine had six replicas and another two.
- **A relay passes deliveries on five times a second.** Once rounds were out of step, its beat of 25 ms would have called each leader about 25 times a second. At full size the cores went from 25.2 to 24.2, with other changes.
- **An inbox waits for a home that still answers earlier runs.** It used to send a parcel again after 2 s, and a home that was behind spent a tenth of its node's CPU on those copies.

### What failed

- **Lower priority for homes, identities and workers** (nice 6, set from outside), so that acks go first. One pair of runs seemed to favour it, but the other cluster's hosts were worse and it was being traced.
  In the next two pairs the lowered cluster was the one that fell behind, and at 165,000 its windows were 6 to 10 s late from the deploy on. Those were also the slower machines. It is not in.
- **The guess of 150,000 was about right, for the wrong reason.** The cores run out at 200,000. Below that, bursts and their aftermath set the limit.

## Past the limit it falls off a cliff

Judged acks slow their senders down. Stored acks do not, until something tells the inboxes to stop.

| Build | Offered | What happened |
| --- | --- | --- |
| No back-pressure | Up to 320,000 | Windows fell 265 s behind, each inbox grew to 5 GB, and two disks filled. It had not recovered when the run was ended, so its last windows were never checked. |
| Inboxes stop when the median home is behind | Up to 240,000 | No disk filled. It carried 75,000 to 190,000, windows were 130 s late, and it was exact two minutes after the load. |
| The same, with memory nearly full (a cap of 300 times the rate) | 175,000 and 200,000 | Replicas moved to relieve memory, which overloaded both clusters. Windows fell 180 s behind. Both runs were ended before their last checks. |

It begins with one home, on the node that leads two logs. Every inbox then reads whole bundles back from its disk for that one home, which took 7 to 14% of each machine.
Control meanwhile hands leaders from one saturated node to the next, about one every three seconds, and each handover replays a log. Neither is mended.
