# A full late list dropped unbilled events

**Found by** a reviewer of the known limits, a model.

**How it showed.** Past 512 MiB, a node dropped the oldest events that senders were told it keeps. `dropped` counted them, and `late bill` exited 3.

**Cause.** Room was made by age alone, and nothing held a flood back.

**Fix.** `ListRoom` drops a file only if each of its events is billed, or too old for any backfill. Past 512 MiB, a tenant may hold as much as is left of 768 MiB,
and always 64 KiB. Its further late events get `unknown`, so their sender keeps them. Backfills need no room.

| Other option | Why not |
| --- | --- |
| Spill to the archive | A cluster need not have one. |
| Answer `too_late`, with a flag that says it was not kept | No deployed sender reads the flag, so the loss would only move to the newest events. |
| `unknown` alone | The Java client would send it again for minutes, and the Kafka source for ever, with other tenants' events behind it. So the client gives this one up at once, and the source writes a dead letter. |

**Cost.** Up to 256 MiB more disk, and at worst 512 MiB for the least shares. Files go oldest first, so one unbilled event keeps its log's later files until `late bill` runs for its tenant too.
Events that no backfill can take any more still give way, and `dropped` counts them. Clients of 0.5 wait on such an `unknown`, and nodes of 0.5 still drop.

**Test.** `ReplicaListsTest`, `FullLateListTest`, `EventRouterTest.aLateEventWithoutRoomIsNotSentAgain` and `DeliveriesTest`.
