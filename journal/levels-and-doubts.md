# When a level starts and ends, and how far a doubt reaches

## A zero, or a missing value

`value()` is zero for an event without one. Release 0.5 took any later zero for a missing amount, so an explicit stop billed 128 vCPU-seconds for 16.

| Option | Outcome |
| --- | --- |
| Every zero ends the level | A job that passes `value()` on, as the manual allows, would end a machine at a heartbeat: 80 for 800 in `JobTesterTest`. |
| Fail the job | It stops what deployed clusters run. |
| Return a special zero, and compare by identity | `multiply` returns the shared `BigDecimal.ZERO`, so a scaled value looks like a stop. |
| **Run the job again with a value** | Chosen. Jobs may already be run several times. It tries nine powers of two, from 1 to 2^60, since a job may round down or throw. |

A job that gives zero or throws for all of them has its zero taken as a stop.

**Wrong guess.** That backfills are audit tasks. They come as a little log with their windows' old epochs, and so would have kept the old rule.

## A start from before the patch

The build before the patch does not record the level's events. So a late start may have had a stop that nobody saw.

| Option | Outcome |
| --- | --- |
| Date the definition back | It revives keys that an earlier owner had ended, and changes sealed spans. |
| Recompute at every such patch | Exact, but it also reprices what the operator did not ask to. `patch --recompute` does that. |
| Let every earlier change hold, backfills too | A missed start from last week, whose stop the old build took, would bill for ever. |
| Let one from within the lateness hold, and name the key | Built first. A stopped machine billed 64 vCPU-seconds in every later span. |
| Refuse such spans until a restatement | Built second, and taken back: `chaos` got 410 for good. |
| Refuse a plain patch that adds a level | It breaks the usual way to add a meter. |
| Have the new build read the lateness again before it commits | Its windows would stand still for a replay of an hour. |
| Give an order at every such patch | Every invoice would wait, though nearly none has a late start. |
| Record every missed change in the late start's bucket | One tenant's event would start a neighbour's machines. |
| **Let it hold, and search the log for that key alone** | Chosen. It uses the orders and drafts that recomputes have, so every reader waits without new code. |

## How far a doubt reaches

| Option | Outcome |
| --- | --- |
| The caught build's id | 5 billed for 1,005 under another id. |
| Every build of the jar | A canary that turns a faulty feature on would stop its base, and mark all of history. |
| **The same jar and settings, and the version's earlier builds of the jar** | Chosen. Another version with other settings is judged by its own checks. |

## Foreseeing a late addition: tried, and failed

A job that will add late must keep its `meters`, so a window could wait until the collector has freed them. [`KeptMeters.java`](levels-and-doubts/KeptMeters.java) tried that. A full collection took 18 to 61 ms on a nearly empty heap.

| Job | Still reachable |
| --- | --- |
| Sound: plain, or with a parallel stream | no |
| Sound: passes `meters` to its helpers in a field or a thread-local | yes |
| Faulty: holds its additions back | yes |

Two jobs can run alike up to any moment, and only one add afterwards. So a rule that ever invoices the sound one invoices the other too. Forbidding both would stop jobs that follow the manual.
