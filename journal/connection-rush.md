# A rush of TLS connections

## The problem

Three one-core nodes were offered several times what they could take, by 3,000 TLS senders that time out after 6 s and
connect again. Totals stayed exact, but readers got no answer and a rollback took 17 s. Separate threads for new
connections had [not been enough](bugs-found-by-faults.md#under-overload-nobody-could-connect).

It shows on loopback too. Each node was started cold with `taskset -c N switchyard up --only NAME` in a `--tls` cluster, and
`load --via http --connections 3000 --rate 3000000` ran on four other cores for 35 or 45 s. Every 3 s, `curl` read a window
from each node on a new connection, with a limit of 5 s. Every checked total was exact.

## What was tried

One run each, and each row adds to the one before. The machine was shared, and much busier from the fourth row on.

| | reads answered | slowest read, s | `rollback`, s | longest gap in acks, s | latest window, s | events/s |
| --- | --- | --- | --- | --- | --- | --- |
| The JDK's TLS | 2 of 42 | | 7.3 | 2.7 | not seen | 545,000 |
| BoringSSL | all | 3.2 | 1.9 | 8.6 | 5.0 | 660,000 |
| Senders move to the ingest threads before their first body, which is decoded there; a faster decoder | all | 0.4 | 1.3 | 2.0 | 0.9 | 1,333,000 |
| Newest connection first; `Retry-After` grows with the backlog | all | 1.6 | 2.2 | 16.9 | 6.1 | 222,000 |
| A gateway sheds what has queued for 2 s behind a busy leader | all | 1.9 | 2.2 | 17.5 | 5.1 | 250,000 |
| **32 MiB of bodies in flight for each core, not 256 MiB** | all | 0.9 | 2.5 | 3.2 | 1.7 | 460,000 |

The third row looked like the end, and was luck: a quiet machine. On the busy one that design also acked almost nothing
for its first 12 s. I suspected the queue of connections, and then the collector, and it was neither: the gap was there
without the one, and with another collector. A cold node admitted a million events at once, answered them after their
senders had given up, and then judged them again as duplicates, which costs a read from disk each. Shedding in the
gateway turned most 503s into 429s, but came too late to save the work. Admitting less did, and that run had no 503 at the
node that was sampled. Nodes stayed under 2.6 GB. The price is that a one-core gateway holds only 140,000 unanswered events.

## Three times as many

With 9,000 connections offering 6M events/s, the third row's design left readers unanswered for about 20 s, and a rollback
took 6.6 s. The kernel hands over connections oldest first, so each was greeted as its client gave up. `Lobby` accepts them
all, begins eight a turn from the newest, and closes those that waited 5 s. Alone, it made ingest collapse, because the slow
handshakes had been what held senders back. With the last row's limit a rollback took 2.4 s and ingest went on, but
**4 of 33 reads still timed out**, all in the first 15 s.

Session resumption and a pool for handshakes were not built: on one core a pool adds no CPU, and senders that get their 429
in time do not reconnect.

## Measured again

`Lobby` is now `HandshakeQueue`. With [one loop for senders](one-loop.md), three cold one-core nodes met 9,000 connections again, and were asked for
their status 33 times. With the queue, 28, 27 and 31 answers came within 5 s. Without it, 13 did, so it stays.

Ingest in such a rush is still a matter of luck, in release 0.2 too. That acked about 140,000 events/s in one run and 20,000 in another. The new
design acked 3,000, 5,000 and 200,000 with the queue, and 75,000 without. In a bad run the nodes accept ten times what their senders
hear of, presumably because those have timed out. That is not solved, and was [traced later](bugs/K17-connection-rush.md).

## The Java client's port

`connection-rush/ClientRush.java` opens 3,000 TLS connections that each send 700 KB a second. With the JDK's TLS, 2,986 calls
ended in silence, and a new client failed to connect once and took 9.8 s the next time. With BoringSSL none did, and a new
client's first ack took at most 3.3 s.

Reading that code showed a second fault: every connection could hold a partly received request of 8 MiB, with no limit on
their sum. A port now holds 16 of the largest size, and answers others as not taken. That happened to 3% of the calls.

## Tests

`LobbyTest`, `BacklogTest`, `aRushOfNewSendersWaitsForTheIngestThreadsAndKeepsNobodyElseWaiting`,
`aGatewayShedsWhatQueuesBehindABusyLeaderWhileWhatItSentStillHasTime`, `aNodeLeavesNoHandshakeToTheJdk` and
`requestsThatArePartlySentHoldBoundedMemoryAndSmallCallsGoOn`. None repeats the whole rush, whose outcome is a matter of time.
