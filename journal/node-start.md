# The fixed seconds of a start

## The problem

On one core, a node with no data and no load took 5 to 8 s from its launch until it served. Every restart pays that first. A profile of one with TLS showed 8,600 classes being loaded,
a third of them from the JDK's image or made for lambdas, and two things that a node has no use for:

- Netty reads a key with Bouncy Castle if that is on the class path, and the check of a certificate shared a class with the code that makes them. Its jars are signed, so they were also verified.
- Netty passes a key through a key store in memory. The default kind derives a key from its empty password, 10,000 rounds for each of three contexts.

## What was changed

One node of three was killed and started again on one core. The times are medians.

| On a quiet 8-core VM, three starts each | Peers' port open, s | All replicas vote | Serves |
| --- | --- | --- | --- |
| Before | 3.2 | 5.0 | 5.8 |
| Without those two, and with [less inlining](compilers.md) | 2.0 | 3.4 | 4.0 |
| A minute later, with an archive of classes too | 2.0 | 3.5 | 4.0 |

The last row showed no gain, but that machine drifts by a fifth from one minute to the next. So I took six starts each by turns, on a busy 32-core machine. Until the node voted, it had used
4.8 to 6.2 CPU-seconds without the archive, and 2.9 to 3.8 with it. The medians are 4.9 and 3.5.

**The archive** of classes was [tried](pauses.md#class-data-sharing) [twice](busy-cores.md#options) before, and dropped because somebody had to make it on each machine. Now the first
`switchyard node` of an installation lists what it loads, lambdas included, and 20 s after it serves, a child at nice 19 writes the archive. That takes 13 to 17 CPU-seconds, once.

- Its name is a checksum of the JVM's and the jars' sizes and times, so an upgrade makes a new one at its first start.
- The JVM checks its CRC. A node that could not use it starts without, and deletes it. I damaged one under Java 17 and 25 to see that.
- A lock lets one node of a machine make it. With no folder to write in, nothing happens.
- The nodes of `up` neither make nor use one. They share many cores, and a benchmark would count the child.

On a machine with 125 GiB my first archive was silently ignored. A heap of 30% was too large for compressed references, so such nodes had never had even the JDK's own archive.
The default heap now ends at 30 GiB.

## Tried and dropped

| Option | Result |
| --- | --- |
| No C2 for class loading, reflection and method handles | 3.6 CPU-seconds until it votes, against 3.5, in six starts each by turns |
| Mapping the archive without relocation | 3.4 against 3.5 |
| Only the quick compiler | A quarter less, in three starts. But that choice holds for a JVM's whole life. |

What is left is flat: the compilers take a third, unpacking RocksDB 5%, Jackson's first use 8%, TLS 8% and picocli 4%.
