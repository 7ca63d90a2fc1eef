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

Release 0.6 does not time a request's phases, so this run cannot say which wait was the longest.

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

## The next questions

Both need separate machines: on one, the processes share cores and a disk, and no host stalls one of them alone.

1. At full size, in which phase does a request wait? And what does it gain, alone, if senders choose their node? The guess is little, since a sender can avoid a slow gateway but not a slow log.
   This needs the same 60 machines for a quarter of an hour.
2. What rate does each of 12 two-core machines hold through a ramp, with its memory of identities full, one machine stopped for 200 ms of each second, and an ack p99 under 250 ms?
   The guess is none, since 200 ms and a usual ack of 60 are over 250.
