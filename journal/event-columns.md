# The form of an event, from JSON to the log and to a job

**Problem.** A realistic event took 122 bytes in the log, 86 of them the JSON text of its `data`. A job that read a field paid
over a microsecond for Jackson to parse that text, in every lane. Senders with several forms of event missed the stencils.

## How it was measured

`event-columns/StageCost.java` runs one log's stages on one thread. Two runs on a "quiet" machine differed by 40%, which hid a
change that made things worse. What worked was to run the builds at once, pinned to one core, and read thread CPU time: they then
suffer the same neighbours, and mostly agree within 10%. Figures are ns an event on a busy Zen 5, the mean of two such sets. Compare only within a table.

## What each change gained

One form of event, 250 bytes with four more fields in `data`:

| Change | Decode | Check a client's | Judge and store | Follower | Stock job | Job that reads two fields | Bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 282 | 248 | 401 | 104 | 92 | 1,104 | 121.7 |
| Columns, shapes and common words | 306 | 256 | 448 | 93 | 76 | 137 | 43.2 |
| A tree of stencils, also for the check | 374 | 110 | 498 | 104 | 79 | 159 | 43.2 |
| Loads that do not wait for each other | 336 | 98 | 477 | 105 | 75 | 158 | 43.2 |
| A column at a time; hex in nibbles | 334 | 99 | 480 | 90 | 76 | 158 | 39.2 |

Seven forms mixed at random, with escapes, arrays and nulls:

| Change | Decode | Check a client's | Judge and store | Job that reads two fields | Bytes |
| --- | --- | --- | --- | --- | --- |
| Before | 727 | 332 | 539 | 1,107 | 109.7 |
| Columns | 754 | 355 | 642 | 196 | 43.5 |
| The tree | 387 | 132 | 672 | 266 | 43.5 |
| All | 367 | 120 | 625 | 268 | 41.1 |

So the gains are in bytes, in jobs that read `data`, and in mixed forms. **Decoding one form is no faster** (a later set of three gave
272 before and 262 after), **and the leader does no less.** For an event without `data` it does more: 126 before and 177 after,
for 26.3 bytes against 22.8, while a worker goes from 69 to 59.

## The design

- A column of numbers is its least value and a width in bits. A constant column takes two bytes or so, and any row is one load,
  so a worker has no decoding pass and never touches ids or `data` unless the job asks.
- A *shape* is the text of `rest` with its values cut out, given once between checkpoints. Each hole is a column: a decimal, the number of
  a common word, or text without the prefix that the column shares. A field stops looking words up after 512 new ones.
- Any bytes come back as they were, so the leader need not trust or understand them. What fits no shape is one hole.
- Blocks of earlier releases become columns as they are read, so there is one reader.

## What lost

**LZ4 or Zstandard over the text of `rest`** (`Compression.java`; 4,000 events, the best of 500 runs). Shapes take about 7 bytes.
Either library would also leave the job its parse.

| Of 86 bytes | Bytes | Pack | Unpack |
| --- | --- | --- | --- |
| LZ4 | 21.5 | 69 | 17 |
| Zstandard, level -5 | 22.2 | 108 | 46 |
| Zstandard, level 1 | 12.8 | 167 | 80 |

**Fingerprints as a column** (`fingerprint-column.patch`). A follower goes from 90 ns to 10, and the leader adds 35. On a cluster at 1M
events/s, followers' hashing fell from 3.4% of all CPU to 0.2%, and Raft and the peers' sockets grew by about half of that (one run each).
But disk writes rose from 172 bytes an event to 227, past the aim of 180. So a follower still hashes, though it parses nothing.

**Typed `data` on the wire** was [built later](second-scan.md), and gained about 2% of the cluster.

**Small things that gave nothing.**

| Try | Result |
| --- | --- |
| `Unsafe` with no bounds checks at all | 10% of decoding, and nothing elsewhere |
| Copying short text as four words | Within the noise of `System.arraycopy`; removed |
| Higher inlining limits; no loop optimisations | 5% of decoding at most |
| A table of which shape each source and meter had last | No better than trying the 16 recent shapes; removed |

## Wrong guesses

We took the cost for mispredicted branches. With one tenant and one source, and so one kind of id, decoding was only 3% faster and
judging 15%. What remains looks like chains of dependent loads, one for each value: a string's end must be known before the next key is compared.
The first tree made that worse by adding a word's count of plain bytes to the position, so that each load waited for the last.

## Against the floor

The floor for parsing, hashing and names is 100 ns. On the cluster, decoding, sorting, judging without the identity store, packing and two
followers took 26% of 5.0 CPU-seconds a million, or 1.3 µs. The next step would be vector instructions, which Java 17 offers only as an incubator.
