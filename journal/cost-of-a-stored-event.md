# The cost of a stored event

**Problem.** The first [stored acks](inbox-on-nodes.md) cost 3.3 µs an event on three nodes, against 1.9 for judged ones. Twelve two-core machines topped out at 140,000 events/s each, against a target of 300,000.
An inbox wrote an entry for each request, stored and delivered rows of 104 bytes, checked them again, and sorted them on the thread that acks.

**Result.** Bytes between nodes and to disk are nearly halved. On one machine, where bytes are cheap, large requests cost an eighth less, small senders 30% less and single events 57% less.
**Little has changed for a judged event, so half the CPU is still far from met.** [What stands in the way](#what-stands-in-the-way) is no single pass.

## What things cost

Profiles of separate two-core VMs decided the order of the work. Their traffic goes through tunnels on their own cores, so a real network is cheaper.

| | On those VMs | On loopback, roughly |
| --- | --- | --- |
| A byte from one node to another | 9 ns | 1.5 |
| A byte to disk | 0.5 ns | 0.5 |
| An entry, on its three replicas | 2.3 ms | 1.3 |

So there, one byte less in an inbox's entry is worth 20 ns, and a pass over the event that saves two bytes pays for itself.

## What is built, and what each part gains

| Change | Alone |
| --- | --- |
| **An inbox's entries and deliveries are blocks, and entries are few.** An entry leaves at most every 25 ms on two cores, and every 20 on more. A lone request does not wait, and senders that await each ack shorten the wait. A home logs deliveries about ten times a second. | These came together. The inbox has 50 bytes an event, not 104. Writing it fell from 491 to 165 ns, and Raft's threads from 298 to 84. Twelve machines topped out at 205,000 each. The median ack rose from 4 to 21 ms. |
| **Names are folded.** A run keeps of each tenant or source only what it adds to the one before, and each meter once. | 50 bytes became 36, for 110 ns. Judged runs between zones have 38, not 54. This load's tenants differ in five digits, so random names will gain less. |
| **A large entry is sorted by home before it is stored,** and its runs are delivered as they are. Those of one round are joined by a copy. | 136 ns less, for 2.6 bytes more. No round keeps acks waiting while it sorts. |
| **Replies are gzipped** for senders that accept it. A row of equal results is deflated once a second, and the text between rows is stored as it is. | About 2 bytes an event, not 58, which is 250 ns at those prices. Its CPU was not measured alone. |
| A run that waits for the disk or for another log keeps its scan. | The second scan was up to 4% of a node in two profiles of VMs. Not measured since. |
| A machine that is over 70% busy writes its inbox half as often. | 2% of a two-core machine by arithmetic, for 12 ms on an ack. Not measured. |

[`loads`](cost-of-a-stored-event/loads) ran six clusters at once on a 32-core EPYC VM, old and new in turn, three times. Nodes believed that they had two cores. "Before" is 2e8de75b, and "after" has all of these.
These are medians and ranges of µs of CPU an event, without compilers. Only `meterline` was used for tuning. Every total was exact.

| Stored acks, events/s | Before | After | Bytes between nodes | Bytes to disk | Ack median, ms |
| --- | --- | --- | --- | --- | --- |
| `meterline`, 300,000 | 5.1 (4.9-5.4) | 4.5 (4.3-4.7) | 316; 171 | 415; 239 | 10; 21 |
| `held-out-large`, 200,000 | 6.4 (6.0-6.6) | 5.7 (5.6-6.0) | 301; 164 | 396; 239 | 11; 20 |
| All gzipped and 20% resent, 150,000 | 8.4 (7.7-8.4) | 7.3 (7.3-7.9) | 312; 168 | 417; 239 | 12; 21 |
| TLS, 200,000 | 7.7 (7.1-7.7) | 6.7 (6.5-7.0) | 329; 184 | 431; 253 | 11; 20 |
| `small-senders`, 50,000 | 42 (41-43) | 29 (29-31) | 960; 654 | 1,484; 967 | 31; 37 |
| `single-events`, 5,000 | 361 (350-389) | 157 (152-165) | 691; 302 | 3,559; 933 | 8; 20 |

**The ack times are not equal:** part of the gain is bought with 10 ms on the median. The p99 was 50 to 120 ms after, and 30 to 180 before, but for two spans of seconds. Two of the old build's runs had a starved host, and its third is the lower end of each range.
At such low rates about half of the cost is there at any rate.

Bytes between nodes are counted on their sockets, and come out about a tenth below what addition gives, for a cause that was not found. No cost was taken with a user's jar.

**Judged acks cost what 0.6's do.** In one zone they get only the replies and the kept scan. Side by side on six crowded cores of a Xeon, at 250,000 events/s, 0.6 took 4.50, 4.34 and 4.04 µs, and 6b0b351c took 4.42, 4.29 and 4.11, at equal ack times. [At 2M/s](#judged-acks-at-2m-events-a-second) they are level too.

`chaos --acks stored` kept every promise through seven kinds of fault, but its rates are too low for an entry to be sorted first. The simulator sorts so in every other inbox, and `bench` was exact on six nodes at 200,000 events/s, with a huge tenant, a jar and a kill.

## Judged acks at 2M events a second

Releases 0.6 (2213ebee) and 5fb6f26d ran in turn on a 32-core AMD EPYC VM that ran nothing else, under 5fb6f26d's generator. Every total was exact, and every run took 1.98M events/s.

```sh
./switchyard bench --nodes-of BUILD/switchyard --warm 30s --windows 10s --warm-up 10s --seconds 15 --rate 2000000 --json
```

Each cell is CPU seconds for a million events, and the ack p50 and p99 in ms.

| Phase | Build | Round 1 | Round 2 | Round 3 | Median cost |
| --- | --- | --- | --- | --- | --- |
| Two versions, 15 s | 0.6 | 2.77; 18.8, 157 | 2.37; 21.9, 235 | 2.37; 16.6, 28 | 2.37 |
| | 5fb6f26d | 2.28; 16.5, 217 | 2.41; 20.7, 158 | 2.23; 15.8, 30 | 2.28 |
| The shadow before it, 40 s | 0.6 | 2.97; 16.9, 38 | 2.49; 15.6, 28 | 2.43; 16.0, 32 | 2.49 |
| | 5fb6f26d | 2.61; 16.3, 30 | 2.62; 16.4, 32 | 2.57; 16.4, 31 | 2.61 |

**No gain is shown.** The new build costs 4% less in one phase and 5% more in the other, and 0.6's own runs differ by 17% or more. The host was short of CPU in the first round, most of all for 0.6.
With two versions, both builds had a p99 of over 150 ms in two runs of three. The cause was not looked for. Stored acks and a full memory of identities were not part of this comparison.

## By stage

[`run.py`](cost-of-a-stored-event/run.py) and [`stages.py`](cost-of-a-stored-event/stages.py), at 600,000 events/s of `meterline`, in ns an event for all nodes, without workers. Each column is one run.
The first two are from a crowded Xeon. The others are from an EPYC whose host was starved, which adds about half, so compare within a machine.
"Full" caps identities, so that most are on disk. The limits are counted from microbenchmarks, for judged acks at 2M/s, and those of scanning and packing are partly guesses.

| | Before: stored | Judged | After: stored | Judged | Stored, full | Judged, full | Stored, six nodes | Judged, six | Limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| HTTP | 183 | 112 | 225 | 225 | 228 | 205 | 281 | 259 | 55 |
| Scanning JSON | 215 | 199 | 302 | 305 | 304 | 295 | 324 | 296 | 30 |
| Rows to the inbox's columns | 107 | | 369 | | 358 | | 358 | | 30, with the next two |
| Sorting by home, and packing | 120 | 51 | 202 | 70 | 186 | 71 | 341 | 78 | |
| The home opens and hashes | 184 | 161 | 209 | 214 | 202 | 220 | 254 | 253 | |
| Looking identities up | 78 | 80 | 88 | 110 | 375 | 396 | 112 | 144 | 10, with the next; 270 if full |
| The home judges and writes its block | 133 | 137 | 150 | 175 | 140 | 183 | 226 | 230 | |
| Writing and syncing the inbox | 491 | | 233 | | 225 | | 453 | | 30 |
| Writing and syncing the log | 99 | 150 | 146 | 244 | 142 | 238 | 214 | 436 | 30 |
| Sockets between nodes | 347 | 147 | 299 | 241 | 280 | 243 | 405 | 373 | 20 |
| Raft's logic | 245 | 80 | 195 | 128 | 177 | 129 | 369 | 234 | 20 |
| Sleeping and waking | 256 | 114 | 244 | 209 | 231 | 202 | 441 | 390 | 15 |
| Applying | 61 | 73 | 76 | 86 | 65 | 84 | 97 | 161 | 15, with the next; 210 if full |
| Identity files, indexes and snapshots | 100 | 96 | 168 | 135 | 588 | 521 | 202 | 156 | |
| Ledger and feed | 93 | 82 | 153 | 147 | 151 | 158 | 158 | 155 | 10 |
| Reads | 256 | 235 | 370 | 382 | 420 | 416 | 472 | 469 | 10 |
| The rest | 287 | 182 | 344 | 326 | 318 | 296 | 619 | 596 | |
| **All** | **3,256** | **1,899** | **3,774** | **2,996** | **4,389** | **3,657** | **5,325** | **4,228** | |

A stored event cost 1.7 times a judged one, and now costs 1.26 times.

With files in memory, flat out and without a ramp, three nodes took **6.1M events/s with judged acks and 4.4M with stored,** in one run each on that starved host. The target is 12M.
A node's inbox has one turn for making columns, sorting and packing, which then took about 600 ns an event.

## When to sort

[`StoredStages`](cost-of-a-stored-event/StoredStages.java) runs the path on one thread. These are ns from JSON to the home's entry, and bytes in the inbox and delivered, in single runs on the Xeon.

| Homes; events in an entry | Gather a round's entries | Sort each entry first |
| --- | --- | --- |
| 12; 7,500 | 824; 35.6; 35.6 | **688**; 38.2; 38.2 |
| 12; 3,000 | 849; 37.0; 36.6 | **712**; 40.6; 40.6 |
| 60; 1,000 | **932; 38.3; 43.1** | 1,108; 72.0; 70.7 |

So both stay, and an entry is sorted first from 200 events for each home on. Only the leader that wrote it knows that it is sorted, and by what. After a failover, a split or a widening, it is opened and sorted like any other, so no stored byte has to be trusted to say where events belong.

## Tried, or weighed, and not kept

| Option | Result |
| --- | --- |
| A block for each home that grows through the round, each with its own table of names | Built first. The tables outgrew the cache, and took 7.5% of a node on the VMs. One table, and an array to renumber by, replaced them. |
| All inboxes' rounds just after the tick, so that a home writes five entries a second | Built first. Every machine was then busy at once, and at 80% load the slowest acks waited 284 ms. Rounds now take turns. |
| [Finding an entry's repeated names when it is cut](cost-of-a-stored-event/names-at-the-cut.patch), and not with each request | Between requests the tables leave the cache, and on the EPYC this step takes 190 ns, not 60. But side by side on the Xeon, making columns and sorting took 367 and 432 ns with the patch, and 322 and 412 without. It has not run on an EPYC, where it may gain 100. |
| Looking names up in stretches of 64, so that no look-up waits for the last | 69 ns against 63, with warm caches. |
| The scanner fills the columns itself | Not built. Rows to columns takes 60 ns with warm caches, of which packing ids, 26, would stay. With the 14 of writing a row, it could gain 48: 2% on one machine, and 1% on the VMs. Judged events would need their rows made afterwards. |
| The log keeps the delivered blocks as they are | Not built. It saves the home about 100 ns, and costs 7 bytes on three replicas. Each follower and worker would unfold and hash every name again. |
| An inbox numbers names for a whole second | Not built. About 36 bytes by counting, which folding reaches. An entry could no longer be read back, sifted or lost alone. |
| An inbox sends entries to one follower, and to the other only when that stalls | Not built, and the largest that is left: about a tenth on the VMs. Two copies would be the rule and not a moment's exception, and one stuttering machine would stall two inboxes. |
| Relays merge the runs for one home | Not built. A relay would do for each run what the home does now, so only the second hop's bytes would fall. |
| Solving filters without a branch, or eight rows at a time | Not built. About 25 ns of the 170 that solving takes, by counting cycles. |

## What stands in the way

No stage is over a tenth of a stored event, or about an eighth of a judged one, until memory is full. Of the 3,774 ns, 1,230 are passes over the event.
About 1,340 are sockets, syncs and wake-ups, which follow entries and requests more than events. Reads, the ledger and the rest take 870.

On the VMs, bytes are the largest part. By addition, a node still handles about 590 for an event, in and out, and 245 of those are the request's JSON. The inbox's two copies are 76, and the log's 62.

## Wrong guesses

- That columns would be cheaper to handle than rows. They are dearer by 70 to 140 ns on the Xeon, and pay only through their bytes.
- That a gain on one thread with warm caches would carry over. Finding names took 50 ns there, 60 in a cluster on the Xeon, and 190 on the EPYC.
- That rounds should meet, to save the homes' entries. Those entries are worth under 1% of a machine.
