# Two hundred machines

## The question

[It was asked](real-network.md#the-questions) whether 200 two-core machines hold 112,500 events/s each, with an ack p99 under 500 ms, and whether they stay exact through a ramp and lost machines.
**They stayed exact, over 8 billion events, and held about half that rate.**

## The runs

The build was 29056838, and the method that of [scaling](../docs/scaling.md), with 20 senders of four cores. The four runs followed each other on one cluster, once each.
Rates are thousands of events/s for each machine. [intervals.csv](two-hundred-machines/intervals.csv) has every 10 s.

| Run | Each step, and the worst sender's worst 10 s of ack p99 in ms | The most carried in 10 s |
| --- | --- | --- |
| Mixed, cold | 20: 25,788; 30: 19,939; 60: 3,711; 90: 4,812; 113: 8,319; 130: 12,918 | 23.2M/s |
| Mixed, warm | 30: 2,576 with cold senders, then 452; 60: 510; 75: 4,399; 90: 1,415; 113: 4,821 | 22.0M/s |
| Routed by tenant | 30: 519; 60: 302; 90: 3,346; 113: 24,592; 135: 50,790 | 19.9M/s |
| Mixed, with faults | 50: 14,491 | |

The last run had a guarded ramp to 50% and a rollback, one clock 90 s ahead and one 90 s behind, and ten machines destroyed, 10 s apart. The longest gap in a sender's acks was 2.7 s.
Every window was final within 1 s in all runs, but for the cold start's first (1.2 s). The routed run ended overloaded, with 38 events still in doubt.

## What set the limit

- **The worst machine, as at 48.** At 113 the median machine was 60% busy, of which Java had 22 points. In every interval after the first half minute, some host stole 30 to 66% of its machine's time.
  With no handover under way, the p99 was 450 ms at 30, 470 at 60, 700 at 75 and 1,400 at 90.
- **A mixed request takes about 200 ms at any rate,** since it waits for a gateway's round, a relay's and the slowest of 200 logs. A routed one takes 85.
- **Control's own handovers made the worst intervals.** The p99 of 3.7 s in the cold run's step of 60, of 4.4 s in the warm one's of 75, and of 6.6 s before any machine was lost each began with a round of them.
- **A cold cluster carried almost nothing for 20 s** of an offered 4M/s, with its machines 72 to 94% busy. They were storing their classes then, and probably compiling.
- **Routed requests fell to a quarter of their peak past the limit.** One gateway, which led two logs, was saturated. Nearly all of the wait was in `load`, whose queue for that node probably held up the others.

## Leading costs more than control thinks

[`Workload`](leaders-follow-load.md#what-a-nodes-work-is) weighs leading an average log as 1, holding one as 0.4 and serving senders as 1.8. That was measured before gateways packed events and before the grid.

| Handovers | Takers' busy share before, in the next 10 s, and 30 s later | Growth | Foretold for an average log |
| --- | --- | --- | --- |
| Nine, to nodes that led none | 19 to 39%; 60 to 92; 43 to 63 | 1.2 to 2.4 times | 1.33 |
| Four large logs, to nodes that led one | 44 to 53%; 94 to 98; 92 to 95 | 1.7 to 2.1 times | 1.25 |

The givers of those four were 71 to 93% busy. So each handover stalled every sender, and left the busiest node as busy or busier. Control then took up to 168 s to undo one.

Weights of 0.2 and 1.0 fit these readings. With them, one of control's 282 tests fails: a node keeps three logs while another, as busy, has none. A first model of the large log's case did not fail with the old weights.
**Nothing was changed,** since only another run on many machines could show a gain. The weights, and a taker's cold first 10 s, are what to work on first.

About 1,000 machines were not tried, since 200 had not passed.
