# The plan of faults on one machine

[The plan](plan-of-faults.md) for the small clusters, with its rates, seeds and limits. It needs root, twelve cores and about 35 GB.

```sh
journal/headroom/one-machine.py .run/current 400k /tmp/plan 20      # cores 20 to 31
journal/check-of-promises/verdict.py /tmp/plan/logs
```

Each node has a core, a network namespace, a disk of 8 GiB and the heap of a 4 GiB machine. It differs from separate machines in these ways.

- A power loss drops the node's packets, kills it and gives it a new boot id. The page cache survives.
- The lossy link loses 15% and has no delay, since this kernel cannot add one.
- The slow disk takes 20 syncs a second, and any number of reads and writes.
- No tunnel takes a part of the core, and identities are not limited by a small machine's memory.

## Results

One run each, one after another, with seed 101, on a Zen 5 VM whose cores other programs also used. Four to six of the disks were in memory. [The samples](one-machine-samples.txt) have every fault.

| | Release 0.2 | Before | After [K13's fix](../bugs/K13-windows-stop-behind-a-crowded-node.md) |
| --- | --- | --- | --- |
| How busy the cores were, with other programs | 68 to 78% | 89 to 93% | 79 to 85% |
| What a node got of its core while it was saturated, median | 93 to 100% | 91 to 98% | 94 to 99% |
| A cold start: gap in acks, s; elections | 0.8 | 1.0; 0 | 0.8; 0 |
| One lost machine: the worst gap, s | 1.9 | 8.6 | 4.8 |
| The latest window before all lose power, s | 15 | 17 | 12 |
| A slow disk: gap, s | 2.1 | 1.8 | 0.9 |
| An empty disk: gap, and votes after, s | 1.4, 27 | 2.5, 79 | 1.1, 39 |
| All lose power: gap, s | 36 | 47 | 25 |
| Then the latest window, s | 35 | over 175 | 75 |
| Then handovers | not logged | 0 | 3 |
| A machine is destroyed: gap, s | 0.3 | 2.6 | 1.0 |

The last two runs differ in the machine's load too, and in who won the elections. Only the handovers are surely the fix's doing. Release 0.2 had 18 logs, and its own `chaos`, which has no guarded ramps or backfills, so its load is still lighter.

`load` found the last run exact, with 570 million events. `chaos` and the recorder were still reading when that run was ended, 220 s after its load, and so gave no verdict. The other two runs were ended before any checker's verdict.

**With three ledger shards and seed 202, after the fix,** acks stopped for 31 s when all lost power, and [windows were still stopped](../bugs/K13-windows-stop-behind-a-crowded-node.md) when the run was ended, 190 s later.
A freeze of a node that led four groups made windows 52 s late, which was not traced.
