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
