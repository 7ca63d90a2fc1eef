# Blocks from the gateway

**Problem.** Scanning, packing, forwarding and judging cost 750 ns an event, against a limit of about 90, and a leader's one thread had 330 of them.
Nodes sent each other 175 bytes for an event, which is most of Meterline's bill, and the log kept 37. The plan was that a gateway makes the stored block in one pass, and
everyone else carries those bytes. The targets were half the CPU, 110 bytes between nodes and 28 in the log.

**Result.** Blocks halve the bytes and cost CPU, so only a cluster in several zones sends them. In one zone, runs stay rows, and the CPU is about what it was. **Half the CPU is far from met.**

| Meterline, an event | 0.6 | One zone | Several zones | Target |
| --- | --- | --- | --- | --- |
| Bytes from a gateway to a leader | 104 | 104 | 54 | |
| Bytes between three nodes, by addition | 175 | 164 | **99** | 110 |
| The same counted on the sockets, with all other traffic | 184 to 226 | 173 to 198 | 102 to 119 | |
| Bytes in the log | 36.9 | 31.2 | 31.2 | 28, missed |
| From JSON to the entry on one thread, ns | 533 | 500 | 636, and 140 more at the followers | Half, missed |
| Of that, on the leader's thread | 136 | 112 | 107 | |

A run's names have since been [folded](cost-of-a-stored-event.md), which takes it from 54 bytes to 38, and an event from 99 between nodes to about 90.

## What is built

- **One format for the wire, the log, the worker and the archive.** Between zones, a gateway turns each run that leaves its node into a block that defines its own names.
  `-Dswitchyard.saveBytes` overrides the choice. System tests and `chaos` set it on every other node, so each leader meets both forms.
- **A leader renumbers and copies.** It looks each distinct name up once for a run, and copies ids and values by column, a stretch of winners at a time.
  So that it need not read them, the numbers of an event's pieces now lie apart from their values.
- **Ids are packed by their form:** a prefix, and characters of 4, 5 or 6 bits. That covers hex, UUIDs in either case or behind a prefix, ULIDs, base 62 and counters.
  No bit is lost, so an id's time needs no column: any replica can read it from the id. Fingerprints are still those of the text, so ids are spelled again for hashing.
- **Rows stay inside a process, and between a Java client and its node.** Routers, inboxes and lists sort and pick rows as before. One class turns rows into columns, for a gateway and a leader alike.
  A client cannot send a block: its head is one that no row can have, so the check at the client port refuses it.
- **Rows are judged in place.** Their names and ids are hashed where they lie, and the leader remembers its numbers for a gateway's pieces.
- **Before `upgrade finalize`,** gateways send rows, and one class writes the older ids and rests from the same columns. The archive follows the blocks that it is given.
- **Fingerprints travel to followers only where rows do.**
- **A known layout is read in one flat loop,** whose steps expect a value like their last.

## By stage

[Stages](blocks-from-the-gateway/Stages.java), with both builds [in turn](event-columns/InTurn.java) in one JVM. CPU ns an event on a crowded Xeon. Runs differ by a tenth, so compare only within one load.
Pack is paid only for the two thirds that leave the node.

| Load | Build | Decode | Sort | Pack | Open and hash | Judge | Cut | A follower's hashing | A job that reads two fields | Bytes sent; stored |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Meterline, runs of 2,000 | 0.6 | 241 | 67 | | 89 | 102 | 34 | 73 | 79 | 104; 36.9 |
| | Rows | 184 | 67 | | 137 | 69 | 43 | 68 | 80 | 104; 31.2 |
| | Blocks | 189 | 67 | 162 | 111 | 65 | 42 | 69 | 89 | 54; 31.2 |
| One of 60 logs, runs of 20 | 0.6 | 265 | 130 | | | 207 | 39 | 69 | 76 | 131; 36.7 |
| | Rows | 197 | 128 | | | 248 | 54 | 71 | 87 | 131; 31.1 |
| | Blocks | 198 | 127 | 285 | | 308 | 46 | 71 | 83 | 91; 31.1 |
| The same, runs of 5 | 0.6 | 313 | 191 | | | 276 | 41 | 68 | 67 | 160; 36.7 |
| | Blocks | 240 | 190 | 425 | | 576 | 59 | 73 | 81 | 127; 31.1 |
| One event a request, runs of 20 | 0.6 | 434 | 242 | | | 241 | 76 | 110 | 96 | 132; 43.0 |
| | Blocks | 446 | 229 | 282 | | 345 | 91 | 117 | 108 | 92; 37.4 |
| Small, varied senders, runs of 210 | 0.6 | 1,085 | 169 | | | 318 | 65 | 96 | 199 | 214; 138 |
| | Rows | 1,086 | 168 | | | 298 | 79 | 96 | 202 | 214; 133 |
| | Blocks | 1,108 | 171 | 298 | | 277 | 79 | 91 | 216 | 171; 133 |

The limit of decoding is 30, and of the next five together 40. A leader opens a short run on its own thread, so there that counts as judging.
A block is smaller than its rows in all these loads. In a short run, most of what is left is the definitions of its pieces, which rows carried too.

## Blocks in every cluster, which lost

At first every gateway sent blocks, and a leader made one of any rows that it got. In a cluster of three nodes at 350,000 events/s with one log, both builds at once on four crowded cores, by one profile each:

| ns an event | 0.6 | Blocks |
| --- | --- | --- |
| Scan, and pack `data` | 272 | 270 |
| Sort by log | 35 | 47 |
| Rows to a block | | 235 |
| Open and hash | 127 | 127 |
| Number names; columns and the entry | 43; 130 | 30; 101 |
| Forwarding, and peers' sockets | 204 | 200 |
| Raft with its sends; writing the log; scrubbing it | 165; 105; 61 | 125; 82; 49 |
| These together | 1,142 | 1,266 |

Four clusters at once on 32 cores, [side by side](blocks-from-the-gateway/side-by-side.py), before and after in turn. CPU-seconds a million, in the order of the runs. They were a minute old, and the host was starved in the first run before. Every total was exact.

| Load | Before | After | Bytes to disk, before; after |
| --- | --- | --- | --- |
| Meterline, 1.2M/s | 3.48, 2.94, 3.02 | 3.39, 3.23, 3.27 | 155; 138 |
| The same, with no fingerprints sent after | 3.46, 2.99, 3.02 | 3.51, 3.35, 3.41 | 155; 139 |
| That with TLS, 1M/s | 3.84, 3.62, 3.85 | 3.79, 4.30, 4.16 | 157; 141 |
| Small senders, likewise | 17.6, 16.5, 17.2 | 17.9, 17.5, 17.9 | 592; 570 |

So blocks cost 5 to 9% on loopback, and leaving out fingerprints 4% more.

## As it is now

Three clusters at once in the same way, with only these changes between before and after. Bytes between nodes are all that their sockets carried, reads and the ledger included. Every total was exact.

| Load | Cost before | Cost after | Bytes between nodes, before | After | Bytes to disk, before; after |
| --- | --- | --- | --- | --- | --- |
| Meterline, 1.2M/s, as rows | 3.13, 2.92, 2.81 | 2.59, 2.80, 2.99 | 185, 201, 205 | 188, 173, 198 | 155; 138 |
| The same as between zones | 3.13, 2.84, 2.79 | 2.93, 2.98, 3.28 | 185, 226, 184 | 102, 119, 115 | 155; 139 |
| Small senders, as rows | 17.2, 16.0, 14.4 | 14.5, 15.2, 15.7 | 639, 512, 600 | 628, 618, 523 | 620; 610 |

Rows cost what they did, within the noise. Blocks cost 13%, 7% and 10% more than rows in the same run, and send three fifths of 0.6's bytes.
Meterline's ack p99 was 68, 44 and 42 ms before, and 305, 46 and 53 after. In that worst run all three clusters, which share a disk, had 250 ms or more; the cause was not looked for.

Dealing a log into the archive's 128 slices takes 542 ns an event against 496, and for varied senders 865 against 1,037, in one run each.
The top rate, the held-out loads, a Java client's runs and one-core nodes were not measured.

Counted on the sockets at only 60,000 events/s, where runs are short and heartbeats weigh, nodes sent each other 205 bytes an event as rows and 147 as blocks, in one run each.

## Why blocks are kept between zones

On loopback a byte costs under a nanosecond. At [full size](where-the-time-goes.md), machines spent 16% of their time on sending 410 bytes an event, and 18% on all computing.
At list prices, a byte between zones costs Meterline about $100 a month, so 76 fewer save $7,900, while a tenth more CPU is under half a core. That gain is arithmetic: this build has not run on separate machines.

## Where the names live

A block of 2,000 events has about 1,400 series and 1,600 sources, so names decide its size.

| Option | Bytes in the log | Verdict |
| --- | --- | --- |
| Store the gateway's block as it is, under a mask of winners | 54 measured; 91 at 20 events a run, and 127 at 5 | Rejected. It saves a leader about 90 ns, and every worker would hash every block's names. |
| Each gateway keeps a numbering for each log, and the log keeps them all | About 33 with three gateways, by an estimate | Not built. It is the only design that we could count to a large gain, about 150 ns, since a name is looked up once and nothing is encoded twice. But with 60 gateways and 60 logs, a stream has 8,000 events between checkpoints, and by an estimate over half would define a name. Runs would no longer stand alone, which an inbox needs. |
| Shorter rows on the wire, and no block | 32, and about 69 on the wire, by counting | Not built. About 80 ns cheaper than blocks, for 10 more bytes between nodes and a second format of rows. |
| **A block with its own names, renumbered by the leader** | **31** | Built |

Finding repeated names costs a gateway about 45 ns, and saves 8 bytes and a quarter of the leader's hashing and look-ups. With few or long sources it saves far more.

## Why 31 bytes and not 28

| Of Meterline's event | Bytes | The least, for this load |
| --- | --- | --- |
| Id: 128 random bits | 16.6 | 16 |
| Series, with their definitions; source | 2.2; 1.5 | 1.6; 1.5 |
| Time; amount | 1.8; 1.5 | 0.7; 1.5 |
| `data`: two words, 32 bits of hex, a duration | 7.6 | 6.4 |

The parts are counted from the columns' widths. The least is about 28, so the target needs entropy coding of every column. A few late events widen the whole column of times; a list of exceptions would save a byte, and slow every worker's choice of events.

## Fingerprints for followers

They are 16 bytes beside an event's 31, to each of two followers. Without them a follower hashes for 60 ns. Side by side on loopback at 1.2M/s, leaving them out cost 3.4%, 3.7% and 4.2% more CPU.
Between zones they would cost Meterline $3,300 a month. So they travel while all of a cluster's nodes are in one zone, or have none.

## The scanner

| Meterline, decoding alone | ns |
| --- | --- |
| 0.6 | 240 to 260 |
| The same steps, each checked and packed in one look, behind the general scanner's calls | 246 |
| **One flat loop over a body's events** | **184 to 216** |
| [A trial](blocks-from-the-gateway/FlatTrial.java) of that loop that skips some checks, and knows one layout | 150 to 170 |
| The trial as straight-line code, as a generator would make it | 150, beside 170 |

Generated code would gain 20 ns over a loop, for a compilation of each layout, so it was not built. Where the other 30 to 45 ns between the trial and the product go, we did not find.
Leaving out the row's checks and padding gained 7, the count of words' credit and of text 11, and the checks of names nothing. Neither the JVM's own `InlineFrequencyCount` nor forcing 50 methods inline changed it.
Varied senders have too many layouts, and cost what they did.

## Gunzip

It stays the JDK's. libdeflate halves it in C, but its only binding on Maven Central that we found, `jlibdeflate`, has two releases, at 0.2, and one listed user. It would read untrusted bytes in native code.

## What stands in the way

No step is large. On this machine a pass that does next to nothing for each event costs 5 to 10 ns, and an event still has about thirty.
The next is to let the scanner fill the columns of each log's block itself. That drops the rows, their sorting and their reading: about 85 ns on one thread and 130 in a cluster, by the profiles, which would make blocks about as cheap as rows.
It needs a router and an inbox that can hold columns, and turn them into rows after a split.

## Wrong guesses

- That moving work from the leader to the gateway would remove it. A name is now found twice, and each column is packed twice.
- That a leader could treat rows as it treats blocks. Finding their repeated names, spelling their ids again and hashing their pieces for each run cost 80 ns.
- That the stored bytes could be the gateway's. Names alone would add 23 to each event.
- That the scanner's cost was its calls. With every helper inlined it cost the same.
- That an id's form can be kept for as long as it fits. A form without a prefix fits everything, so twelve Kafka partitions never got theirs, and took 9 bytes for 5.
