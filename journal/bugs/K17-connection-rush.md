# 9,000 connections at once collapsed ingest

Found while [a rush was measured](../connection-rush.md#measured-again): three cold one-core nodes acknowledged 3,000 and 5,000 events/s in two runs of three. **Not fixed.**

**How it shows now.** Ingest is near zero at first, and then recovers by itself.

| Senders | Events/s over 45 s, three runs on a quiet machine | Under 100,000/s for the first |
| --- | --- | --- |
| `load` on four cores, as before | 90,000 to 160,000 | 9 to 15 s |
| [Light ones](../connection-rush/senders.py), by [`rush`](../connection-rush/rush) | 369,000, 526,000, 478,000 | 15, 9, 12 s |

On a busy machine that first stretch lasted 30 s. The one such run of `load` that was checked to its end was exact.

**Cause.** There are two. On four cores `load` has one network thread for all its connections. That thread was saturated while the nodes were not, so it was its own timeouts that fired, and the old figures were probably
the generator's. The first seconds are the nodes': 3,000 handshakes take a cold core about 6 s, beside its compilers and the bodies that it must read to refuse them. By then most senders have given up, and connect again.

**Failed try.** [A patch](../connection-rush/pace-refusals.patch) spreads `Retry-After` by the bytes that were refused, answers 429 before the body, and leaves that body in the socket for a while.

| | Light senders, events/s | Under 100,000/s for | `load`, events/s |
| --- | --- | --- | --- |
| Only the longer `Retry-After` | 244,000, 515,000, 660,000 | 27, 15, 9 s | |
| All of it | 388,000, 624,000, 670,000 | 15, 12, 9 s | 60,000 to 115,000 |

It left a quarter as many refusals and a higher rate later on, but the collapse was as long. Unread bodies would also fill the kernel's memory for sockets, which peers need. So it was not kept.
Fewer handshakes at a time would help ingest, but a node cannot tell an operator's from a sender's, and [they must get through](../connection-rush.md#three-times-as-many).

**It is not the generator, and opening connections gradually does not help.** [24 steady senders](../connection-rush/steady.py) in a process of their own offered 48,000 events/s beside the crowd, whose processes were at most 69% busy.
The machine was busy.

| The crowd | Its events/s over 45 s | In its worst 3 s after the first | The steady senders' events/s, from 6 s into the rush |
| --- | --- | --- | --- |
| 9,000 at once, two runs | 189,000, 370,000 | 17,000, 2,000 | 0 to 16,000 |
| 9,000 over 30 s | 218,000 | 2,000 | 0 to 16,000 |
| 240 at once | 771,000 | 242,000 | 21,000 to 56,000 |

So handshakes are not the whole cause. A thread admits requests for 300 ms of a turn, and must still read and decrypt the body of each that it refuses. The more senders there are, the less of a turn is useful.
The workaround is fewer connections.

**Test.** `RefusedBodiesTest.aSenderIsRefusedBeforeItsBodyIsRead` is expected to fail: on a real port, the 429 comes only after the body's last byte. That is the cause, not the
collapse, which only `rush` shows. An earlier test ran the rule on a fake clock with assumed costs for a body, so it measured its own arithmetic, and would not have noticed a fix.

**Since 0.5.** A 429 now comes before the body, and that test is ordinary. The first 20 s of a rush are still slow: see [small nodes](../small-nodes.md).

In one more run, with the senders on three cores, 5,900 requests timed out in the first 15 s after their handshakes had been paid for, and 3,000 were answered. Handshakes are already bounded for each turn, on a thread of their own.
What is missing is that they wait for ingest, and that would make an operator's `rollback` wait too.
`HttpPortTest.aNodeTakesUpEverySenderOfARushThoughItHasAnsweredNone` is expected to fail once they do. It too shows a cause, and not the collapse.
