# Growth, measured

**Problem.** [Splitting logs](splitting-logs.md) had run only on one machine, up to 24 nodes, and no run showed the most that a cluster can
take. The first runs, at `15d102a`, had the method of [scaling](../docs/scaling.md), but steps of 51 s. [intervals.csv](growth-measured/intervals.csv) has each 10 s of every run, and
[machines.csv](growth-measured/machines.csv) the speed, use and steal of each machine, less two of the five confined ones.

## Every step

A cell is the worst ack p99, in ms, of a step's last three intervals. Columns are thousands of events/s for each machine. Runs of one size
used the same machines, one after another.

| Cluster | 30 | 45 | 60 | 75 | 90 | 110 | 140 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3, first run, with other steps | | | | 208 | 694 at 100 | 1,223 at 130 | 8,806 at 170 |
| 3 | 155 | 138 | 181 | 304 | 187 | 351 | 407 |
| 3, with all methods optimized | 120 | 134 | 110 | 117 | 115 | 763 | 585 |
| 12, first run | | | | 214 | 1,039 at 100 | 1,019 at 130 | 15,106 at 170 |
| 12 | 118 | 148 | 197 | 159 | 210 | 298 | 1,905 |
| 12, grown | 128 | 107 | 130 | 1,036 | 542 | 734 | 3,377 |
| 48 | 246 | 242 | 357 | 508 | 783 | 8,987 | 15,835 |
| 48, grown | 1,072 | 322 | 421 | 737 | 4,184 | 13,009 | 20,496 |
| 48, grown again | 912 | 480 | 465 | 1,017 | 5,296 | | |

The table is not monotonic, so "held" is good to a step or two. Each step starts new generators, and its first 20 s are left out: the first
interval's p99 was 0.35 to 3.3 s at rates that were held, and up to 6.3 s on new nodes. Whether that is only the generators' cold start was not checked.

## What it suggests

These are readings of the figures. None was tested by a change.

- **The slowest machine sets the rate.** Overloaded clusters were only 55 to 63% busy on average, while the worst machine lost 14 to 27% to
  steal. Every log takes an equal share, and every request waits for all logs. Among 48 machines there is nearly always a bad one.
- **48 machines start near the limit.** A router's rounds are further apart with more nodes. The median ack at the lowest rate was 116 ms, against 82 on 12.
- **A grown cluster differs in `spread`,** which stays 1 where 48 founders get 4, so a large tenant loads one log. That cannot explain the
  grown 12, whose spread is the same as the founded one's. The first grown 48 also had a machine with 55% steal in its first step.

## The full disks

Five nodes held 15 minutes of 2M events/s in 11 to 20 GB of their 24. One was destroyed. Control passes over only nodes that are already under
their 2 GiB reserve, so it rebuilt replicas of 4 to 6 GB on nodes with about 5 to 11 GB free. Events were refused at the reserve, as designed, but the copies
went on. Two nodes could not write their logs and stopped, and one could not start again, having no room to unpack its native libraries.

A node now checks before each file that the rest of a snapshot fits, with up to 4 GiB to spare. That has a unit test, and has not run on machines.
The better cure, that control knows the sizes of replicas, [came later](room-for-replicas.md).

## Wrong guesses

- **Sixteen cores would carry Meterline, since a node is now cheap.** Nodes and workers used about 7 cores for 2M events/s. But the tunnels took
  nearly as much again, and with them 15 and 16 cores carried 1.3M.
- **The confined run slowed because identities began to expire.** It did so just as `lateness` had passed. But steal had jumped from under 1%
  to 22% and 42% on two machines, their profile had not changed, and the cluster at 800,000/s passed the same point without falling behind.
- **The short list of optimized methods on small nodes might be what limits them.** With all methods optimized, a warm node used 9 to 22% less CPU
  and held the same step. That is one run, and the list exists for restarts, which were not measured, so it stays.

## Measured again

The same size of machine, at `f277b90`, after [leaders came to follow load](leaders-follow-load.md) and a grown cluster got the founders' `spread`. One load now runs through
all steps, of 30 s each, so no interval is left out. [intervals.csv](growth-measured/second/intervals.csv) and [machines.csv](growth-measured/second/machines.csv) have the samples.
A cell is the worst and the middle ack p99 of a step's three intervals, in ms.

| Cluster | 30 | 45 | 60 | 75 | 90 | 110 | 130 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 94, 86 | 94, 92 | 109, 95 | 122, 119 | 133, 124 | 280, 270 | 308, 232 |
| 12 | 108, 104 | 117, 116 | 108, 107 | 399, 158 | 314, 153 | 359, 350 | 1,256, 463 |
| 12, default heap | 126, 124 | 133, 120 | 134, 128 | 158, 125 | 166, 155 | 450, 436 | 1,418, 447 |
| 12, grown | 123, 118 | 208, 163 | 192, 190 | 414, 242 | 242, 176 | 304, 282 | 3,209, 1,111 |
| 48 | 158, 139 | 203, 173 | 231, 223 | 1,011, 410 | 887, 637 | 1,394, 635 | |
| 48, grown | 500, 167 | 386, 214 | 377, 241 | 948, 341 | 693, 605 | 2,927, 2,867 | |

Three runs on 48 other machines came first, with earlier commits, and held no step. They showed these causes.

| Cause | Evidence | What was done |
| --- | --- | --- |
| Handovers | At 60,000 and more, 10 s with one had a p99 of up to 1.6 s, and those without mostly 280 to 410 ms. Twenty came in 150 s, and five undid an earlier one. | Control moves leaders less readily, and in rare rounds. The founded 48 then had none below 90,000. A leader also [drains first](draining-handover.md). |
| First touches of memory, which these hosts back lazily | 173 collections took over 50 ms in one run. | With the heap touched at the start, 6 did. Side by side on 12 machines it was 23 against none, but the default heap held no less there. It slows a start, so it is not the default. |
| Machines are full sooner than they say | From outside, the busiest used 95% of its cores while none read over 71% itself. | Nothing. It explains the overloaded clusters above that seemed 55 to 63% busy. |

**Rounds of 50 or 100 ms.** One run changed between them every 10 s. Rounds of 50 ms had a median some 30 ms lower at 45,000, and cost about 3 points of
CPU. No difference in p99 showed through the handovers, so nothing was changed. An earlier try capped the period at 50 ms, and compared nothing:
with leaders on only 39 nodes it had been 50 already.

**What is left.** At 60,000 a machine of 48 was 52% busy, and one of 12 was 41%. It makes about twice the calls, and the median ack is 119 ms against 75. With a bad
machine among more, that leaves too little of 250 ms. The grown 48 had five or six nodes with two logs, and its single slow intervals were not traced.

With 400,000 tenants at 1.44M events/s, the grown cluster's one ledger group made every window final within 0.3 s.
