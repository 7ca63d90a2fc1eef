# An ack that waits for one log: the inbox protocol

**State.** The protocol is in `core` (`inbox`, `timeline.Floors`, `timeline.Hold`, `control.InboxRules`, `control.leader.InboxKeeper`), and the simulator runs it.
[inbox-on-nodes.md](inbox-on-nodes.md) has how real nodes host it. Nothing below is a measurement of speed.

## The problem

A request is cut up among all input logs and waits for the slowest. At full size on 60 machines an ack took 138 ms where the hardware needs 5, the machines were idle for more than half
of the time, and one slow or full log stopped every sender. A reply that says `duplicate` must hear from each identity's log, so it will always have that tail.
A reply that promises only "this counts once" need not.

## The rules

A node stores a whole request in an **inbox**, a group of three replicas that it leads, and answers. The inbox then delivers each event to its **home**, the log that would have taken
it anyway. The home stays the only judge. The inbox promises a `logged_by`, and no home's time passes that while the event is undelivered.

1. **Inbox time** `I` is control's newest tick, and is logged with every entry. `logged_by` is `I + 2`.
2. An inbox stores only valid events with `logged_by − lateness ≤ time ≤ I + max-future`. It refuses nothing: the rest go to their homes as before.
3. An entry that is applied after a later `I`, or after the inbox's stop, is void.
4. It delivers every 200 ms, until each event is `accepted` or `duplicate`. No other answer ends a delivery.
5. Each second its leader tells control its **floors**: for each home, the least `logged_by` that is undelivered or may yet be stored. Control logs the lowest of all inboxes with its next tick.
6. A home gets no tick above its floor, and a split's or a widening's epoch only with the tick that follows it.
7. An event that a home has turned away, and whose `logged_by` is that home's floor, is **due**. It passes the limits on parking, names, rows and room. The inbox then stores none of that bucket for 5 to 60 s.
8. A new leader delivers again, to each home, everything from that home's floor on. Replicas drop their copies below the least floor.
9. An inbox is placed, registers, stops and signs off, once. Closing retires all inboxes, and the logs close as the last one signs off.

## Decisions

### Floors are facts, and control logs them

"No event with an earlier `logged_by` is or will be undelivered" never stops being true. So floors merge by maximum, and may be late, repeated, or come from a deposed leader.
To make that hold for inboxes that do not exist yet, control never claims more than its applied time plus 2.

| Option | For | Against |
| --- | --- | --- |
| The leader keeps floors in memory, and sends them with replies to heartbeats | Nothing new in the log | A node may take its timeline from any other node, so it would need a second path that is safe against the first. After a failover there are no floors to trim or redeliver by. |
| **Floors ride in the tick** | A node gets them with the timeline, from one state. No new entry while no log waits. | They move once a second. So while a log does wait, the leader also logs them alone, up to four times a second. |

The slack of 2 s pays for the once-a-second report: a log waits only if a delivery takes over a second. In a calm simulated cluster, whose disks now and then take 1.5 s for a search, some log waited at 4 of 70 ticks.

### The same fact removes the barrier

An input log's leader writes a barrier and waits for it. An inbox's need not. With rule 3, any prefix of the log gives true floors, since later entries cannot go below its time.
A leader never has to learn whether it still leads.

### An event's home is fixed by its `logged_by`

With a floor for each home, a split could send an event to a log that nobody held. Holding "every log it could go to" means a parent's future children, and for a widening any log of the shard.
Rule 6 gives something simpler. The routing at time `logged_by` is the same for everyone, and is known once the timeline has got there. Until then the event holds all logs, which costs nothing,
since they are not past control's time anyway. After that it holds one. Control needs no knowledge of splits at all.

Two rules that look right are not:

- **`past` cannot end a delivery.** A new leader with an old timeline asks the former home, which was rightly let go. The floors say the same safely, so `past` now only saves the home work.
- **The tick of its registration cannot seed `I`.** Before that, logs are not held, and one that lags may take a split early. If a gap in the ticks follows, the event's home by the rule is a log that no longer takes it, and time
  deadlocks. An inbox begins at the next tick. The model catches this mistake in seed 503.

### Reports stay small

A report and control's floors name at most 64 lagging homes. If more lag, the 65th holds all. A node hears only of the inboxes that it has replicas of. So with `n` machines, control reads `n` reports and writes `n` updates a second, each of
bounded size. What does grow with `n²` is the number of runs: each inbox sends each home one a round. The host must carry those by rows of the grid, as live events are.

### An inbox is a group of its own, used once

| Option | Against |
| --- | --- |
| A section of an input log | Copies stay as long as that log does, and disk is what stopped the full-size run. |
| A lasting group for each node, moved like any other | It costs replicas in a cluster where nobody asks. Registering more than once needs terms, so that an old sign-off cannot end a new registration. |
| **A group that is placed on demand, on the nodes of an existing log, and replaced instead of moved** | A node's first requests, for about three seconds, take the old path. |

Placing and registering are two steps, so a group that never manages to elect a leader holds nothing, and control can drop it.

### A first try is never due

If due events passed the limits in silence, a flooding tenant would never meet one. So each run goes first without that right. The home's refusal is what pauses the tenant's bucket.

## What checks it

- `inbox/model.py` is a model of about 400 lines with none of the production code. Entries commit in any order, and it has a floor for each home, registering, splits, widening, closing, trimming and restores.
  `model.py 3000` passes with 16,795 stored events, and catches each of its 21 mistakes. The rarest takes 1,399 seeds.
  With one widening a run it missed that one, and its first bound on the time to recover left out entries that were still uncommitted.
- The simulator runs the production code under all of its faults. `StoredEventsCount` is written from the promise alone.
  150 crowded seeds (`StoredAcksUnderFaultsTest`) passed with 21,003 stored events, as did the 100 usual seeds up to 350 that ask for stored acks, and 40 such seeds of `--lose-cluster`.
- `simulator/mistakes.py 'inbox:'` plants 36 mistakes in that code. Each is recorded against a test that catches it.

Random schedules alone catch 29 of those, most in their first seed. One of them, a new leader that goes by its own view of control, survived 60 seeds until a fault was added that delays a node's view and then holds elections.
These seven are caught only by their directed tests:

| Mistake | Why the crowded seeds miss it |
| --- | --- |
| Its time begins at the tick of its registration; `past` ends a delivery; an entry after the stop is valid | Each needs three or four rare things at once, and 100 seeds had none. The model, whose seeds are much quicker, catches them. |
| A snapshot forgets its time | Nearly always a later entry follows the snapshot, and brings the time back. |
| A home that is down holds every log; it goes on storing a flood; one is placed before the upgrade | They change no total. |

The simulator's first runs found no fault in the protocol. `ApplyFuzzTest` found one in control's snapshot, which left the floors out until an inbox had been placed.

## Known limits

- An inbox that has lost two replicas holds every log, as control does. Since it shares its nodes with an input log, losing *that* log's quorum stops time for all, though other inboxes go on storing.
  [inbox-outages.md](inbox-outages.md) has how one is given up, and how copies leave the disk while a home is down.
- A widened tenant's new home asks its former homes about each identity. If one of those is down, it holds the new one's floor too.
- The runs of one round are joined only where their tables of pieces are equal, and each home's run carries that table whole.
