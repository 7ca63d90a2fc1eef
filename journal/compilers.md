# What the compilers cost

## The problem

A minute and a half after a start, the optimizing compiler (C2) still took a ninth of a node's CPU, and in the first half minute a third.
[Three blanket flags](real-traffic.md#what-that-profile-suggested) had failed. One-core nodes had a list of methods that might be optimized, which went stale
with every rewrite.

[`compiled.py`](compilers/compiled.py) read a node's `LogCompilation` under Meterline's load. C2 had compiled 2,450 methods in 80 s. There was no storm of
deoptimization: a fifth of the time went on second compilations, and under a tenth on loops that were replaced while running. Four fifths went on methods that had been
called fewer than 10,000 times: Netty's allocator and pipeline, futures, HTTP's head, Ratis's appender. Single ones took over a second, because so much was inlined into them.

The cause is a rule of Java 17. A call site counts as hot once it has been reached **100 times**, and then takes in up to 325 bytes of code, 15 calls deep. A method is
compiled after 5,000 calls, so nearly every site in it is hot.

## How it was measured

These 8-core VMs drift by 20% between runs. So each of a cluster's three nodes got its own options, and each thread's CPU was read once a second. Compare only within a block.
Figures are ms of CPU a second on one node, at 600,000 of Meterline's events a second. "Peers" also depends on which node leads the ledger, which is marked \*.

| Options | C2 by age: 0-10 s | 10-30 | 30-60 | 60-100 | At 60-100 s: judging | senders | peers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Java's own | 624 | 586 | 162 | 97 | 244 | 169 | 88 |
| C2 after 100,000 calls | 253 | 183 | 46 | 56 | 211 | 220 | 123 |
| C2 after a million\* | 80 | 77 | 14 | 27 | 189 | 237 | 153 |
| | | | | | | | |
| Java's own\* | 718 | 465 | 209 | 102 | 191 | 162 | 98 |
| C2 only for listed packages | 528 | 195 | 58 | 22 | 192 | 181 | 103 |
| **A site is hot after 20,000 calls** | 412 | 122 | 58 | 40 | 189 | 164 | 82 |
| | | | | | | | |
| Java's own | 697 | 231 | 123 | 79 | 161 | 133 | 58 |
| Elsewhere, C2 gives up at 2,500 nodes | 592 | 102 | 33 | 31 | 172 | 163 | 94 |
| 20,000, with smaller and shallower inlining and later loops\* | 258 | 98 | 43 | 34 | 176 | 158 | 73 |
| | | | | | | | |
| No site is hot by its count | 306 | 76 | 47 | 39 | 222 | 205 | 92 |
| 20,000, and C2 after 2,000 calls | 377 | 116 | 65 | 29 | 208 | 193 | 88 |
| 20,000\* | 368 | 83 | 51 | 41 | 209 | 194 | 109 |

In the first block the logs had unequal shares of the load, so its "judging" says nothing.

**Compiling later loses.** Until C2 takes it, a method counts every branch, and on cold caches that nearly doubles its cost. With small senders, a
threshold of a million made the senders' loop cost 210 instead of 112. The code should be compiled as early as before, but cheaply. `InlineFrequencyCount` does that, and took C2's
first 130 s from 29 CPU-seconds to 11.

## Traffic that begins slowly

That flag alone works by luck. Under a full load, the code for each event passes 20,000 calls while it waits in the compiler's queue. After 28 s at 6,000 events a second it had been compiled at
5,000, and stayed as it was.

| At 60-108 s | C2 | judging | senders |
| --- | --- | --- | --- |
| Java's own | 102 | 186 | 160 |
| Hot after 20,000 | 44 | 191 | 180 |
| Hot after 10,000, and six packages wait four times as long for C2 | 51 | 180 | 154 |

So the options name those packages, and take a count of 15,000. A package that is missing only costs that eighth, and `JvmOptionsTest` notices one that is renamed.
Java 18 replaced the count with a ratio, so later versions get none of this, and were not tuned.

## One core

Until C2 has it, the code for each event is very slow. A read through a `VarHandle` takes 18 ns while it is profiled, 1 ns from the quick compiler without a profile, and 0.4 ns
from C2. On one core, a cold node therefore falls behind until a few dozen methods are compiled, and every other method in the queue delays them.

Three cold one-core nodes with TLS met 400,000 or 450,000 bare events a second from a generator that was cold too. Two clusters ran side by side, and the variants took turns.

| The worst ack p99 of a run, s | Runs | Least | Median | Most |
| --- | --- | --- | --- | --- |
| C2 for everything, with the options above | 14 | 1.1 | 2.8 | 6.4 |
| **C2 only for listed packages** | 13 | 0.7 | 1.7 | 2.5 |
| Everything, with the compilers at nice 0 and not 4 | 4 | 1.6 | 3.5 | 4.8 |
| Everything, at nice -10 | 4 | 2.7 | 3.3 | 6.4 |
| Everything, and the quick compiler inlines nothing, so that it calls optimized leaves | 3 | 2.3 | 3.2 | 4.3 |
| Everything, and inlined calls are not counted (`-XX:-C1ProfileInlinedCalls`) | 9 | 0.9 | 2.0 | 6.4 |
| That, and only listed packages | 6 | 1.2 | 1.5 | 3.8 |

At nice 0, a run's median ack was 98 to 190 ms, against 70 to 82.

I had first removed the list, since with the count C2's first minute cost little more without it: 6.8 against 6.7 CPU-seconds with bare events, and 7.8 against 5.9 with JSON. Warm, the list
makes the peers' thread a quarter dearer. But those nodes were not saturated. So one core has a list again, now mostly of packages. Two cores were not measured, and get the usual options.

## A cold cluster is still slow

Three cold nodes and a cold generator shared eight cores, at 800,000 of Meterline's events a second. The worst ack p99 was 3.0 and 3.1 s, and had not recovered after 12 s. Not counting inlined
calls gave 2.9 and 3.0 s, no inlining in the quick compiler 2.6 and 2.9, and both 2.4 and 3.4. So neither is used. The generator's share of that is not known.

With C2 switched off, reads through a `VarHandle` were half of a node's samples, hash4j's included. Through `Unsafe` such a read takes 5.5 ns while profiled, instead of 18. That was not tried in a node.

## The older options, measured again

| Option | With, and without | |
| --- | --- | --- |
| No inlining of Ratis and futures | C2's first 100 s took 8.9 CPU-seconds either way. | removed |
| Nice values | Above | kept, but [not on one core](cold-and-flooded.md#the-start) |
| A follower's rehearsal | One-core nodes at 450,000 bare events a second. The worst second's ack p99 after a log went to a restarted node: 3.2 and 1.6 s with it, 9.5 and 7.8 s without. | kept |

## Wrong guesses

- That the profiler's attaching caused much of the compiling. It added about a sixth.
- That thresholds 30 times higher would pay, since a compilation costs as much as 180,000 calls can save. That reckoned 30 ns for a call's counters, as if they were in the cache.
