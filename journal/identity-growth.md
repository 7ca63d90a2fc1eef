# Six bytes an identity while the store grows

The rings were later replaced by [volumes](identity-volumes.md).

## The problem

The [ring tables](identity-store.md) cannot be resized, so a growing store doubled them. In a cluster at 4M events/s, a node's
own metrics showed 6.5 to 8.8 bytes an identity all the way from 27 to 260 million. They also left out the second copy that a
merge makes of a whole partition: one store of 150 million peaked at 2.5 GB resident, for 0.8 GB of index.

## Options

| Option | Why not, or why |
| --- | --- |
| Keep enough bits to move an entry, and resize in memory | A pair that was passed on no longer tells its home line, and recording that takes 5 of the tag's 16 bits. Not built. |
| 24-bit pairs, so that doubling fits the budget | Ten times the false tag matches, each a read that may miss the page cache. Not built. |
| One table a shard, rebuilt 30% larger at staggered times | Every replica indexes each identity 4.3 times. Not built. |
| **Small added tables in 32 shards, merged one shard at a time** | Only a leader pays for many tables, so only a leader merges often. |

A shard adds a table of a fifth to two fifths of its size. The step differs by shard, so their empty space averages out. A file
is already in hash order, so a shard reads just its own slice of each. That also lets a restart use every core.

## Measured

`identity-store/GrowthBench.java`: one store, 150 million identities in 60 generations, two cores of a busy AMD EPYC VM, one run
each, side by side. The figures are CPU nanoseconds an identity, background threads included. They are from the first
sharded build, which filled 13 slots of 15 and stepped by a sixth.

| | Growing | Second horizon | Third | Most bytes each | Most resident | Reopen, CPU |
| --- | --- | --- | --- | --- | --- | --- |
| Follower, doubling | 86 | 117 | 89 | 10.8 | 2.5 GB | 24 |
| Follower, shards | 50 | 45 | 54 | 6.6 | 1.1 GB | 26 |
| Leader, doubling | 209 | 122 | 80 | 10.8 | 2.1 GB | 35 |
| Leader, shards | 197 | 161 | 119 | 6.2 | 1.2 GB | 17 |

Followers got cheaper because a sorted file goes into a small table as one sweep. The leader got dearer: each further table
costs a look-up 14 ns. At 60 million, its first horizon was 200 ns against 126. Reopening took 10 to 14 ns of CPU at 25 to 40 million
when the machine was quieter.

Filling 14 slots with larger steps then gave the same CPU and 0.15 bytes less. In the cluster above, the node showed 5.75 bytes at 28 million
and 5.3 to 5.6 from there to 248 million, with the table being built counted. At 2M events/s and 2 minutes of lateness it settled at 5.5 to 5.6, where the doubling
index still had 8.4 to 8.6. Six stores of a million each showed 6.8. The benchmark, which feeds a store up to 30 million a second,
still saw moments of 6.0 to 6.1 before the last tightening of the spare room.

With 4 generations to a horizon, as in a default `bench`, a quarter of the store expires at once. The mean is then 6.0 to 6.6 and
the worst moment 7.8. Forgetting gradually would hide that without freeing a byte, so it was left.

## Wrong guesses

- **"Merge once the size has settled."** A size that swings drops a table and adds one with every generation, so it never settled.
  Now a shard counts what look-ups have spent on its extra tables, and merges when that equals a rebuild.
- **Small tables would miss their huge pages.** They do: about half their memory was in huge pages, against nearly all with
  `glibc.malloc.top_pad`. A look-up took 24.8 and 24.3 ns.
- **Rebuilding a shard would take 5 ns an entry.** It takes twice that or more, since a shard's table does not stay in cache either.

## A bug on the way

One benchmark run reopened an empty store. A generation that expired while an earlier one's files were being deleted lost its files before the folder
recorded it as forgotten. A restart took the gap for damage and fell back on the log. No answer was wrong, but the restart was slow.
