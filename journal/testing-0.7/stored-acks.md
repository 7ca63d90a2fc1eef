# Testing stored acks

By a tester, a model, who wrote none of their code. **No event was lost or counted twice, and no read was wrong.** Three faults cost time, and one message misled. All four are fixed.

| Find | Found by |
| --- | --- |
| [A Java client that asked for stored acks waited for a dead log](../bugs/a-storing-client-waited-for-a-dead-log.md) | `shapes`, on six nodes |
| [Control was led where nobody looked for it](../bugs/control-was-led-where-nobody-looked.md), and the cluster stood still | `grow` |
| [A handover restarted the vote-out](../bugs/a-handover-restarted-the-vote-out.md) | `chaos --acks stored --seed 11` |
| [Status advised giving up an intact inbox](../bugs/status-advised-giving-up-an-intact-inbox.md) | `declared` |

With the fixes, the same `chaos` command kept every promise, with 445,484 stored acks. Most scenarios below ran once, before the fixes.

## The rig

From the root of a built checkout: `PORT=11000 python3 journal/testing-0.7/stored-acks/run.py SCENARIO`. Each takes two to four minutes.

`record.py` gives every copy of an event its own random amount, and records each verdict and each final window. Its senders also send events at the edges of `lateness` and `max-future`,
and copies with other times and amounts: stored, judged and as backfills. At the end it lists the events that the cluster says have counted. `check.py` holds the list to the verdicts, and every window and adjustment to the list.
It caught all nine lies that `calm` plants. It also caught a real loss: 30 events of an inbox that was given up, when the scenario left out the manual's resend.

## What is promised, and what was tried

| Promise | Scenarios | Result |
| --- | --- | --- |
| A stored identity counts once, by a copy that is logged by `logged_by`. A window has exactly what was logged before its `as_of`. Nothing refused counts. The HTTP status fits the verdicts. | all but `twins` | kept |
| Through kills, pauses, empty disks, all nodes killed at once, and outages longer than `lateness` | `kills`, `rolling`, `churn`, `disks`, `down` | kept |
| Through ramps, rollbacks, a split, a widening, a removal and an upgrade from 0.6 | `ramps`, `grow`, `widen`, `upgrade` | kept; `grow` stalled in one run of two |
| Any input comes out as with judged acks | `odd`, `shapes`, `twins`, `flood` | kept |
| Senders go on while a log is down or full | `down`, `in_turn`, `memory`, `java_down` | HTTP: yes. The Java client: only since the fix. |
| A full inbox, or overload, drops nothing | `full`, `overload` | kept |
| Stored copies leave the disk within two minutes | `calm`, `churn` | 29 s; not timed with a log down |
| A cluster where nobody asks has no inbox, nor has one before `upgrade finalize` | `calm`, `upgrade` | kept |
| A resend from `archived_through` makes a restore exact. A cluster that awaits a restore stores nothing. `backup --close` has every stored event. | `archive`, `kafka`, `move` | kept |
| A resend from the time that `give-up-inbox` prints is enough, also if the inbox was only frozen. Invoices wait meanwhile, in a restored backup too. | `give_up`, `give_up_frozen` | kept |
| TLS, and a token's default | `tls` | kept |

## Limits of this test

- One crowded machine, and about 1,000 events/s in most scenarios. Only `overload` had a high rate. Nothing here measures speed.
- No machine was rebooted, and no link was cut. `chaos` does the latter.
- The Java client and Kafka tell the rig no `logged_by`, so for them it checks only that each event counts once.
- The archive was a folder, and the topic had one partition.

## A wrong guess

The checker first demanded that an unsealed window shows one build's amounts. During `rollback --recompute` it shows a mix, which the manual allows. It now demands a sum between the two builds' before sealing, and the last build's after.
