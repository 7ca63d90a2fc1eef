# The limits on a node's heap add up to all of it

Found by reading, by a model. **Open: it shows with a heap of 192 MiB.**

**The lead.** `MemoryBudget` shares out half of the heap. A dozen other queues and caches size themselves from `maxMemory()`. With 1 GiB, all limits together are about the whole heap. With 10 GB most have reached a cap, and the sum is about three quarters.

**Tried.** With `-Xmx1g`: `bench --rate 0 --connections 512 --batch 2000 --early 10 --stray 5 --late 20 --tenants 1000000 --meters 8 --reads 200 --ramp guarded --kill`.
Every total was exact, no node needed a full collection, and the most that a marking or a mixed collection left was 730 MB.

[One script](../testing-0.6/edge-fixes/all_loads_at_once.py) sends long names, early and late events, audits, restatements and large reads at once, for two minutes. With 192 MiB, two of three nodes ran out of memory. With 512 MiB none did. Each was run once, and no heap was dumped, so which holder is at fault is not known.

**Why it is left.** The rest would take an audit, a restatement and a flood of long names during such a load. Smaller shares would slow each of those when it runs alone. A node that does run out exits, and its replicas take over.
