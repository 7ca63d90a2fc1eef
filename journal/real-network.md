# Two-core machines, with one distribution of tenants

## The questions

[Twenty processes on one machine](grid.md) were exact through the grid, and used the same CPU with it as without. They share six cores and call each other through loopback,
so they cannot say what a machine of its own holds, or what a call costs it. These were written before any machine was started:

1. Do 12 machines of two cores hold 150,000 events/s each, with ack p99 under 250 ms? Which beat suits them, and what does routing by tenant gain?
2. Do 48 hold within 15% of that? Does the grid, or a wider spread of the largest tenants, gain anything there?
3. Added after those runs: does a cluster that has grown from 3 to 12 hold as much as one founded so?
