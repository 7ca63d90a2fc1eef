# Two-core machines, with one distribution of tenants

## The questions

[Twenty processes on one machine](grid.md) were exact through the grid, and used the same CPU with it as without. They share six cores and call each other through loopback,
so they cannot say what a machine of its own holds, or what a call costs it. These were written before any machine was started:

1. Do 12 machines of two cores hold 150,000 events/s each, with ack p99 under 250 ms? Which beat suits them, and what does routing by tenant gain?
2. Do 48 hold within 15% of that? Does the grid, or a wider spread of the largest tenants, gain anything there?
3. Added after those runs: does a cluster that has grown from 3 to 12 hold as much as one founded so?
4. Added before the release: the grid is the default above 46 nodes, and has met more than 48 only as mock peers. Do 200 machines hold 112,500 events/s each, with ack p99 under 500 ms and windows final within 1 s?
   Do they stay exact through a ramp, a rollback and lost machines? One machine of 32 cores cannot give 200 nodes that load.

## Every run

The method is that of [scaling](../docs/scaling.md). Build A is `7b448468` with routing by tenant and the [wider spread](wider-spread.md), B is `591dec28` with the latter, and C is `90433419`. The runs of 48 shared one set of machines,
and those of 12 one set for each build. Rates are thousands of events/s for each machine. A first step of 30, whose cold start had a p99 of 0.5 to 10 s, is only in [intervals.csv](real-network/intervals.csv).

| Machines | Build | Held | Each step, and its worst 10 s of ack p99 in ms |
| --- | --- | --- | --- |
| 12 | A | 180 | 60: 261; 90: 179; 120: 266; 150: 1,309; 180: 218; 220: 2,018 |
| 12, rounds of 50 ms, not widened | A | 150 | 60: 426; 90: 652; 120: 148; 150: 246; 180: 269; 220: 799 |
| 12, routed | A | 180 | 90: 126; 120: 81; 150: 161; 180: 154; 220: 266; 270: 16,974 |
| 12 | C | 120 | 90: 208; 120: 150; 150: 438; 180: 336; 220: 7,553 |
| 12, grown from 3 | C | 150 | 90: 117; 120: 196; 150: 219; 180: 463; 220: 470 |
| 48, direct | A | 90 | 60: 276; 90: 196; 120: 268; 150: 305; 180: 869 |
| 48, direct | B | 90 | 90: 241; 130: 638; 155: 800; 180: 390 |
| 48, grid | A | 120 | 60: 211; 90: 128; 120: 134; 150: 258; 180: 968 |
| 48, grid | B | 130 | 90: 278; 130: 205; 155: 290; 180: 535 |
| 48, grid, not widened | B | none | 90: 1,519; 130: 356; 155: 1,359; 180: 1,109 |
| 48, routed | B | 155 | 120: 136; 155: 99; 180: 815; 220: 15,204 |

Nine runs were exact. In the two of 48 with build A, three of the six senders reported rows as never sent, and some checks were cut short at the end. That was a mistake in `load`: a sender took a large tenant in its
buckets for its own, though others sent it. Every printed report was of that kind, and the runs with build B repeat those two with the fix.

## What they say

- **12 machines meet the target in two runs of three** with default settings, the grown one among them. The first held 180 after missing 120 and 150, where control moved a leader off its busiest machine.
- **48 miss it for mixed requests,** at 120 to 130, against 120 to 180. So 200 were not tried. Routed by tenant they held 155, against 180.
- **The worst machine sets the limit.** At 150 or 155 the median machine of 48 was 46 to 49% busy, against 42 to 46% of 12. Java had under half of that, and the tunnels most of the rest. In most steps that missed, one machine
  lost 13 to 41% of its time to its host, or was 65% busy, like one whose HTTP thread needed twice the others' time. A mixed request waits for all of them.
- **Routing by tenant halves the median,** and cuts the p99 of a good step from about 250 ms to 100. But the gateway's work then follows the logs' skew. One step past its limit it carried a quarter to a third less than was offered, with acks of 15 s.
- **At 48 the grid about breaks even.** It took 0 to 4 points less CPU with build B, and from 1 less to 4 more with A. A node had 90 connections in place of 188. It held more in both pairs, but direct calls had the lower median at 180, and
  their misses came with stolen time. Direct rounds were still 50 ms apart, since 45 nodes led. With 47 they would be 100, so the grid now begins there.
- **Rounds of 50 ms at 12** saved 4 to 8 points of CPU, and added 40 ms to the median. Nothing was changed.
- **Widening evened the logs, and showed no gain in the rate.** The busiest leader of 12 had 1.35 times the mean, against 1.86. The run of 48 without it met the worst stolen time, so it says nothing.
- **Even logs are not even leaders.** At 48 the ledger's three nodes lead no log, so three others lead two, and the busiest had 2.2 to 2.5 times the mean, widened or not. The grown 12 had 2.1.

## What to try next

Give the doubled logs to the nodes that have the lightest, or found three logs fewer than nodes. Shed a routed sender's load from a full node to its followers.

## The figures that these replace

At `f277b90`, [a machine held](growth-measured.md#measured-again) 60 to 90 among 12, and 60 among 48. Each sender then had a distribution of its own, and the machines were others, so this is no comparison side by side.
