# Packing at the gateway

**Problem.** A gateway copied each event's `data` as text, and told the leader where its values lay. The leader then packed them, with helper threads.
[The last round](one-scan.md) called moving that to the gateway the largest step left, and did not build it.

**Result.** It is built, and takes **6 to 10% off Meterline's cost** and 3 to 4% off small senders'. An event has 106 bytes between nodes, not 178. The stored format is the same.
**The targets of 1.2 CPU-seconds a million and 10M events a second are missed.** No step of that size is left: the cost is spread over twenty stages.

## Where the time went

Ns an event for three nodes, before these changes, from one profile each on six cores of a busy host. The clusters were 50 s old.

| Stage | Meterline, 1M/s | Small senders, 100,000/s |
| --- | --- | --- |
| HTTP in and out, with the kernel | 135 | 1,700 |
| Gunzip | | 675 |
| Decoding | 290 | 1,240 |
| Sorting by log | 53 | 175 |
| Reading and hashing a run | 105 | 130 |
| Numbering names | 48 | 140 |
| Packing, and cutting the entry | 210 | 1,140 |
| Identities: looking up; files and screens | 74; 120 | 750; 260 |
| Log writers | 183 | 2,440 |
| Reads | 250 | 2,200 |
| Compilers | 362 | 5,090 |
| Nodes in all, with Raft, peers' sockets and wake-ups | 2,860 | 27,450 |

Nodes allocated 393 bytes an event. With one event a request, a request took 48 µs of a sender's loop. System calls were half of that, and writing the reply alone was 17.

## What is built

- **A packer checks and packs in one pass.** It knows each key as a field, so one comparison finds the key's end, its repeat, and how its values are packed.
- **A run carries the definitions of its pieces.** The leader remembers its own number for each, and reads a definition only once between checkpoints.
- **Layouts.** An event whose text around the values is that of a valid event needs no key found at all. Unlike the old stencils, they stand aside when they miss often.
- **A Java client's data is packed by the check at the client port.** A client may not send packed data, since a leader trusts it unread.
- Cuts and the packers' threads are gone.

| Where the dictionary lives | Verdict |
| --- | --- |
| In each block, with the gateways' blocks stored whole under a mask of verdicts | Not built. Names would need it too, and a block of 1,000 events has about 600 series, so the log would grow by over a third. Both figures are estimates. |
| In a session between gateway and leader | Not built. Every failover, split and relay needs a way to start again, and a refused event cannot be listed without it. |
| **In each run** | A run means the same to any leader. It costs 3 bytes an event for Meterline. |

So the leader still copies each event into columns, and hashes its names. Renumbering four values costs it about 30 ns.

## What each change gained

[Stages](packing-at-the-gateway/Stages.java), with builds [in turn](event-columns/InTurn.java) in one JVM. Ns an event, from one run each on a busy machine. Compare only within a table.

| Meterline | Decode | Sort | Judge | Sum |
| --- | --- | --- | --- | --- |
| Before | 206 | 38 | 208 | 452 |
| Packing at the gateway | 220 | 51 | 157 | 428 |
| Layouts | 174 | 48 | 147 | 369 |
| A quick path for times in the last one's minute | 173 | 50 | 161 | 384 |

A profile gave that last path 7 ns against 18, which is within this table's noise. Sending a small table whole, and not looking for the used pieces, later took sorting from 54 to 41.

| Varied senders | Decode | Sort | Judge | Sum |
| --- | --- | --- | --- | --- |
| Before | 754 | 71 | 670 | 1,495 |
| Packing at the gateway | 1,140 | 139 | 303 | 1,582 |
| Words only where nine look-ups in ten find one | 1,065 | 129 | 289 | 1,483 |
| Fields found by their first bytes, not guessed from the last member | 931 | 129 | 291 | 1,351 |

On 32 cores, the commit before and that commit with only these changes ran [side by side](entry-cost/side-by-side.py), with `--ramp none --lateness 5s --warm-up 20s`.
Costs are for two phases of 10 s. Every total was exact.

| Load | Before | After |
| --- | --- | --- |
| Meterline, 1M/s | 4.22, 3.69 | 3.85, 3.32 |
| The same again | 3.48, 3.12 | 3.26, 2.90 |
| 2M/s | 3.31, 2.89 | 3.06, 2.59 |
| Small senders | 15.2, 14.9 | 14.8, 14.2 |
| 8M/s offered, each alone, on a starved host | 2.77, 2.66 at 4.2M and 4.6M | 2.29, 2.27 at 5.3M and 4.5M |

Two later changes were not measured alone: copying accepted results 64 at a time, and reusing the array of a body that has waited.

## What it costs

- Space between JSON tokens is no longer stored, and `data` may stand before an extension.
- Limits count a run by its length, and a refused event is listed as text. So a packed event is padded to two fifths of its text.
- If gateways together have more pieces than a log has room for, the leader unpacks those events and packs them again.
- A leader's thread is as busy as before (405 ms a second against 402), since helpers used to fill its columns. So one log carries no more than it did.

## The highest rate

One run each on 32 cores, with the generator and all three replicas' files on that machine, and with that day's cheaper entries too.

| Offered | Carried | Cost | Note |
| --- | --- | --- | --- |
| 5M | 4.95M, 4.95M | 1.79, 1.85 | Ack p99 53 ms, p99.9 93 |
| 8M | 6.7M, 5.6M | 2.12, 2.08 | |
| 8M, six logs | 6.6M, 5.3M | 2.09, 2.28 | |
| 8M, 400 connections, nodes that see 8 cores | 5.1M, 6.9M | 1.63, 1.76 | |
| 8M, files in memory | 7.1M, 6.5M | 2.01, 2.31 | 80% of all cores were busy |

The disk took about 1 GB a second in each of the three overloaded runs on it. 10M events a second would need 1.45 GB a second, and 27 cores with the generator's 0.9.
A leader's thread takes about 315 ns an event, so three logs end at 9.5M.

## What lost

| Try | Result |
| --- | --- |
| Following a layout a column at a time, for 32 events ([the trial](packing-at-the-gateway/Stretch.java), which skips some checks) | Decoding 289 and 288, against 301 and 326 |
| Both seeds of Komihash in one pass of our own ([a patch](packing-at-the-gateway/own-komihash.patch), never checked against the library) | Judging 179 against 183, as means of four |
| `Unsafe` for every word | Decoding 211 and 225, against 213 and 224 |
| A string's end 16 bytes at a time | 217 and 231, against the same |
| `-XX:UseAVX=2` | A tenth less in one pair of runs, and nothing in the next |
| No spilling to vector registers; fewer loop optimisations | 9% worse; the same |
| LZ4 over small senders' columns ([FreeText](packing-at-the-gateway/FreeText.java)) | 96 bytes for 129, at 279 ns to pack and 34 for each reader |
| Zstandard 1 likewise | 84 bytes, at 526 and 132. That is a quarter of the disk's writes for about 5% more CPU, where the aim was half. |

Gunzip stays the JDK's. The only binding of libdeflate that we found is at its first release, and it would read untrusted bytes.

## Wrong guesses

- That moving the packing would save most of it. On one thread it saved 5% of these stages. The rest of the gain is layouts, fewer bytes and one hand-off less.
- That the scanner waits for mispredicted branches. A body of one event, repeated, takes as long. It is not bounds checks either.
- That a value never ends within its array's first word, which held while it lay behind an event's head. The fuzz test found `{"":""` at the start of a body.
