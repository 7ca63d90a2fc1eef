# Late events, the sink and a slow candidate

A second reader tested these as a user, from the manual, on three local nodes (six for the split) and a crowded machine. The scripts are in [late-and-sink](late-and-sink/).
Each ran once, unless this says otherwise.

## Found

| What | State |
| --- | --- |
| [A late sweep vouched for a billed event](../bugs/a-late-sweep-vouched-for-a-billed-event.md) | Fixed. Reproduced in the simulator only. |
| [`export --out` needed an executable `/tmp`](../bugs/export-needed-an-executable-tmp.md) | Fixed. |
| While a node of 0.7 led control, a node of 0.6 could not read its status (`warming_up` was new), and never said `caught_up`. | The scripts that upgrade ran on a build that leaves the field out. |
| A large backfill of `latest` or `distinct` meters holds the sink up for over a minute. | Known from 0.6, and open. |

## Held

`late.py MODE` lists 160 late events. A quarter each is left alone, resent with a new time, backfilled with an earlier time, and backfilled as it is. After `--remember`, two `late bill` run at once beside a sender's backfill.
Then all is sent again, twice, with each time that it has had. No event counted twice in any mode.

| Mode | Listed events | An old event that was never sent |
| --- | --- | --- |
| `kills` of each node, and of one during the billing; a log of 10 s | once each | refused |
| `split` | once each | billed once |
| `cut` from `--remember 1h` to `1s` | once each | billed once |
| `upgrade` from 0.6, which listed them | once each | billed once |
| `archive-late`, switched on afterwards | once each | refused |
| `archive-gap`, off and on again (twice) | once each | refused |
| `archive-restore` (twice) | once each | billed once |
| `move` | once each | refused |
| `backup-restore` | lost with the list, as the manual says | refused |

- `sink.py`: 0.6's sink copies through a rolling upgrade. The new one upgrades its schema, and keeps a user's grant and view. `known_totals` keeps the lost level through two restores in a row. A sibling cluster refuses the cursor and the schema.
  A tie and an unmatched event are named. `export --out` keeps ACLs for a user who is not root.
- `ramps.py`: a slow candidate's windows were final 1.3 s after the guard's rollback in each of two runs, and the total was exact. `ramp start`, `ramp set`, a step with `--at` and the same `deploy` are refused, also after a restart and a partial patch.
- Of 29 earlier scripts on fields, sinks, ramps and invoices, 28 hold, before these fixes. The other is the sink's stall above.

The scripts had four faults of their own, now mended: a retried backfill may be `duplicate`; position 0 belongs to every cluster; a sink refuses a second restore of one backup; the stock job takes no foreign setting.

## Tests that the changes had altered

| Test | As strict? |
| --- | --- |
| `WidenedTenantTest` keeps no log | Yes, but the case with a log was lost. `OldLateEventsTest.whatAFormerLogHasForgottenIsFoundInThatLog` has it now. |
| `console-ramps.js`, case 13 | Yes. One step of set-up, and the same checks. |
| `CommandPairsTest`, six seeds for one | Yes. The old seed is among them. |
| `RestoreTest`, a cursor for a position | No. A bare position is still a known issue, and had lost its failing test. That is back. |
| `LevelFoldTest` names equal amounts | Yes. It still has a key that must not be named. |
| `OperationsCases`, `EveryRouteTest`, and two deleted classes | Yes. They lost only what tested deleted code. |

## Not tested

A widening on real nodes, `declare-current`, S3, Kafka's backfills, a list of millions, a real outage longer than the log's retention, and a stopped lane's CPU.
