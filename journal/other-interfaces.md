# The other interfaces beside release 0.4

[A script](other-interfaces/time.py) ran each command against a young cluster of its own build, both builds at once. The machine was overloaded, so only the command's CPU-seconds
mean anything. Each pair is two runs. The large exports and sinks hold what the 2 million events made.

| Command | 0.4 | 0.5 |
| --- | --- | --- |
| `send`, 10 events | 3.2, 3.5 | 3.3, 3.7 |
| `send`, a million | 8.8, 8.4 | 9.5, 10.3 |
| Kafka source, 10 | 6.3, 7.1 | 6.3, 7.2 |
| Kafka source, a million | 17.0, 20.0 | 15.4, 18.3 |
| `export`, small | 3.3 | 3.5 |
| `export`, large | 7.4 | 8.1 |
| Sink, small | 3.3, 3.7 | 3.4, 4.1 |
| Sink, large | 6.5, 8.4 | 6.6, 8.4 |

At these sizes, over half of each is the JVM's start and its compilers. `export` ran once, and its gap was not looked into.

**`send` had the worst gap.** Its one reading thread made a Jackson parser for each line, only to learn that the line was one JSON value. It now asks the event scanner first.
Two million events then took 11.4 to 12.6 s in four runs, against 12.7 to 14.6 before and 12.8 to 13.7 in 0.4.

**The Java client** was profiled, not timed beside 0.4. A node spends 190 ns to check and pack its event. An event over HTTP takes about 500 to be read, decoded, sorted and answered,
and mostly travels once more. In the sender, a `UsageEvent` with a map of four fields takes 510 ns, and routing it about 400, of which 140 keeps repeated identities in order.
