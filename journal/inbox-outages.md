# Stored acks while something is down, full or overloaded

The aim: one log is down or full for five minutes, and no sender stops. The [protocol](inbox.md) allowed that, but real nodes fell short in five ways.

## 1. The nodes beside a lost log had no inbox

An inbox shares its nodes with a log, so when that log loses two nodes, the third has no inbox, and often no group to place one on.

| Option | Against |
| --- | --- |
| Place an inbox on any three live nodes | It makes new pairs of failures that hold every window. It takes 10 s, and does nothing for a node whose own disk is full or slow. |
| Reuse the senders' `NodeChoice` inside the node | It goes by peaks. One pause of 100 ms would send about 7 s of traffic over an extra hop, by calculation, and senders already react to the same signal. |
| **Forward the request to one of two neighbours, drawn at random** (`InboxChoice`) | A node's first requests make its neighbours open inboxes too, for a minute. |

A node leaves its own inbox only if that is missing, or takes over 100 ms and twice as long as the neighbour's. After a try that is in doubt, what is not stored is `unknown`, and does not go to the homes.
A request that its own inbox has taken whole is not copied, so it is not tried elsewhere if that inbox then fails. Its sender resends it.

On three nodes with one down, inboxes used to be retired although none could replace them. They now go on with two replicas.

## 2. A full log paused its tenants at once

Only log time frees room: identities expire and logs are trimmed by it. So a log that refuses stored events for lack of room holds the time that would cure it.

| Option | Against |
| --- | --- |
| Pause the log's tenants at its first refusal, and force the rest in | Their senders stop within a second. |
| Hold the events in the inboxes until those are full | Every window waits, nothing expires, and the same events must be forced in at the end. |
| **Let the log overdraw, and only then pause** (`Overdraft`) | It goes past its limit, by a bounded amount. |

Memory may be overdrawn by a sixteenth of the disk in bytes of events, and 4 GiB at most. Five minutes are 0.35% of a day's identities. A disk may be overdrawn by an eighth of its reserve, which covers what was on its way.
Beyond that, a log with two full disks leaves its events in the inboxes. **That stall does not heal by time alone.** It needs a replica to move, or an operator. No rule avoids it while senders go on, since the promised bytes then exceed the room.

## 3. Inboxes kept whole requests while one home was down

| Option | Against |
| --- | --- |
| The leader logs the lagging home's events again | They are written again each minute, so the cost grows with the square of the outage. It also needs a rule for entries with an old time, which today are void. |
| **Each replica sifts old entries into files that its snapshots link** (`Sieve`, `Leftovers`) | Three replicas each read and walk the events once more, while a home lags by over 20 s. |

Floors are facts, so replicas need not agree on what they have sifted, and nothing new is sent. A leftover is sifted once: if two homes are down and one returns, its events stay until the other does.
While an *inbox* is lost, every floor stands still, and nothing can be sifted.

## 4. Nothing slowed senders down

On twelve machines that were offered up to twice what their logs could take, inboxes went on storing. Windows fell 265 s behind, each inbox grew to 5 GB, two disks filled, and the cluster had not recovered 70 s after the load ended.
The usual acks just queued. There were two causes: the only limit was on bytes, and it was a sixteenth of the whole disk, of which a tenth was free.

An inbox now stores nothing while its median home is 4 s behind and has not gained in five ticks (`Pace`). Requests then take the usual path, with its queues. The median spares a few homes that are down, and the trend spares a catch-up after an outage.

The median alone was not enough. Twelve machines that were pushed 20% past their limit then filled no disk, and recovered within two minutes with every total exact. But windows were 100 s late, and the rate fell from 2.4M/s to between 0.9M and 2.3M.
It began with one slow home, whose backlog was read back from the disk in whole bundles, at 7% to 14% of every machine. So an inbox also stops for one home that is 10 s behind, and moves, but more slowly than time. That rule has not run under real overload yet.

A wrong guess: homes that wait for a lost inbox could be told by being more than 10 s ahead of the common floor, where deliveries stop. But a held log answers `unknown` from `max-future` on, which was 5 s in the system test, so every healthy inbox stopped storing.
The sign is now that the common floor stands still. Under overload it creeps.

## 5. A lost inbox held every window for ever

`give-up-inbox` has three steps, and may break off after any. Control names the inbox as given up, which fixes the last time that it can promise. The ledger marks that span. Control then drops it.

- **The name travels with the floors,** not with the node's own inboxes. A node can get ticks from any peer, but inboxes only from control's leader. One that was only cut off would otherwise go on promising times that nobody holds.
- **The flaw is a cause of its own,** `LOST_INBOX`. The one for a log's lost entries forbids backfills and restatements before it, for good. Here the logs and their identities are whole, so a resend with backfill makes the invoice exact.
- **A node with a replica cannot be removed,** since inboxes never move.

If `declare-current` takes control back, nodes know later floors than it does, and would ignore its own for as long as it had gone back. They may also run inboxes that it has forgotten.
Its leader notices that, has the ledger record the doubt, and leaps a million revisions and inbox numbers ahead, with no inbox. Adopting the forgotten inboxes would save what they have yet to deliver, but needs a second protocol for a case that already gives up events.
It goes unnoticed if every node that knew more has restarted, or stays away until control has passed it.

## What has run

`inbox/outage.py`: six nodes and six logs on one crowded machine, for five minutes each. `load` sends 2,000 events/s and checks every total. Each live node also gets five requests a second, of 60 tenants each.

| Fault | Those requests, during the fault | Slowest | Inboxes on disk at its end |
| --- | --- | --- | --- |
| Two logs and the ledger lose two nodes, 20 s apart | all 202 | 92 ms | 66 MiB |
| The same at once, and so an inbox too | 2 got 503, and all others 202 | 3.5 s at first, then 71 ms | 136 MiB, which is everything |
| Those two disks fill up to the last MiB | all 202 | 2.1 s at first, then 154 ms | 62 MiB |
| Memory holds 150,000 identities | all 202 | 80 ms | 10 MiB |
| One disk is frozen, for one minute | all 202, also on that node | 181 ms | 11 MiB |

Every total was exact, and the backlog was gone within 30 s of the fault's end. With a third of the logs down, sifting left about a third of the growth.
In the first two runs, a few of `load`'s events waited for up to 142 s. By its code, those are resends of late events that had since become too late, which only their home can answer.

No run on one machine has overloaded the logs: on three local nodes at 1.5M events/s the generator gave out first, and no event was a second undelivered.
`chaos --acks stored --seed 4` kept every promise with all of this, through every fault and 318,951 stored acks. Without the three seconds in `archived_through`, `chaos --lose-cluster --acks stored` lost 24 of 4,403 events.
