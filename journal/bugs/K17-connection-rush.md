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

**Test.** None, since it is only a time on a busy machine. `rush` repeats it.

**A failed try at a test.** A script compared the rate of 48 steady senders before and during a rush, one or two runs each, on a busy machine. Where they shared their processes with the 9,000, acks fell from 450,000/s to
nearly none, but those processes were saturated. With the 48 in a process of their own, warm nodes never acknowledged under 200,000/s in all. Cold ones took 50,000 and 60,000/s in the first four seconds, against 130,000 to 220,000
with no rush, which is too near for a verdict. `rush` has no sender apart from the crowd, so part of its collapse may be its own.
