# Testing bulk backfills, roll-ups and long work

The tester wrote none of this code. Each run had three real nodes on one crowded machine, so no timing is judged. Invoices were compared with a plain model of the events that had been confirmed.
No run gave a wrong invoice. One fault was known from reading, and is fixed: [roll-ups outlived `declare-current`](../../bugs/roll-ups-outlived-declare-current.md).

## What held

| Run | Checked |
| --- | --- |
| Two histories of 450,000 and 630,000 backfills for 60 tenants, with `sum`, `max`, `min`, `latest`, `distinct` and a level. One node, or all, killed during a large backfill. | `usage` through each node, `export`, PostgreSQL, and `events` in pages of 137 and 10,000. Meanwhile each sealed reply had every confirmed backfill. |
| In both: restating everyone, one tenant, beside backfills, and twice in a row | A restatement showed wholly, and no reader went back in time. A dry run's summary matched its CSV, and its sums the model. Names such as `=cmd()` stayed text. |
| The second began on 0.6 with three shards. Two nodes were upgraded, stepped back, and then all were upgraded. | The same, with backfills at each stage and restatements before and during the upgrade |
| Five restatements, or pairs of rivals, with one node or all killed in four of them while the work was running | The later one finished and billed |
| Ten `--abandon`s, 0 to 2 s after the start | Eight ended the work and left the old totals. One was refused during publication, and one came after the end. |
| A node back with a disk from before its restatements | It answered only with the present total. |
| Random events with levels under kills, ramps and restatements, and under retention and recomputes; random commands with faults | About 1,400 reads of `usage`, and no difference |
| 27 scripts of bugs that earlier releases had | 26 hold. The last no longer reaches its moment, and the `--abandon`s above replace it. |

Not run: a large backfill during a ramp, patch or backup, small heaps, restating from the archive, a revoked token, and work of over 64 smallest windows. Kills chose nodes, and not the leaders of particular groups.

## A check that had become weaker

Once steps overlapped, the simulator showed its checker only the runs of the build that a step named. A step that mixed two builds then passed if their rows were equal, though the ledger's fence could miss the older one.
The simulator now notes the events of each run, and each billed event must have been last computed by the named build.
With the mistake "a step adds up the rows of two builds" planted, that check failed one of the first 60 seeds.
