# Losing clusters, by the manual

A model that wrote none of the restore followed [the manual](../../../docs/disasters.md) on real nodes. [`rig.py`](rig.py) sends about 300 events a second, late ones and backfills among them, follows both feeds, and writes down every answer.
[`losses.py`](losses.py) has the stories. Each kills every node, restores, and resends only what was acknowledged from `archived_through` on, or not at all.

## What is promised, and checked

| Promise | Check |
| --- | --- |
| Every invoice is exact after the resend | Each tenant's count, sum and level, at both window sizes, against a model of what was sent |
| A restore reaches as far as `status` had said | The two times |
| No version falls; sealed windows and owners stay | Every reply that the reader had, against the last |
| A reader goes on, or gets 409 | Its adjustments equal a new reader's, and with the windows add up to the invoice |
| Identities come back | 300 old events are duplicates, as backfills and with a new time |
| `events`, `audit` and `restate` reach past the loss | One tenant's ids; an audit of an early window and of each loss's; a dry run with no difference |
| Damage is named, and an older cut offered | The message, and then all of the above with that cut |

Each check ends by planting an event that the cluster never had, and a version that it never reached. It must notice both.

## What broke

- [A group that went back to an old disk spoilt the archive.](../../bugs/old-disks-spoil-the-archive.md)
- [Two restores with one charter wrote into one archive.](../../bugs/one-charter-two-restores.md)

Both were found by asking what the code takes for granted, and then shown on nodes. No ordinary fault broke anything.

## What held

One or two runs each, on a crowded machine, with small windows and little data.

| Story | What |
| --- | --- |
| `upgrade` | A cluster of 0.6, upgraded node by node, and lost before the finalizing, before the first cut, and after the older history was deleted. Also one that 0.6 had itself restored. |
| `older`, `moved` | Archives and last backups of 0.5 and 0.6 |
| `twice` | Stored acks and two shards, lost in a guarded ramp, restored to four nodes, lost again and restored to three |
| `repair` | A user's jars, lost seconds after the guard's rollback. The repair had just ended. |
| `corrections` | Lost during a backfill of 200,000 events, two seconds after a restatement was asked for |
| `cramped` | Nodes with no disk to spare are refused. A cluster that was closed for a move comes back closed, as `status` says, until `reopen`. |
| `growth` | Three nodes became six, with a split and moves, and four cuts were kept. Each was whole. |
| `interrupted` | With TLS, the command and the first or another node were killed early, and as the nodes started again |
| `damage` | A cut and a run of entries were cut short or changed, and the run deleted |
| `store` | MinIO was away for 135 s, and a node for the last 75 of them |
| `commands` | 1,732 commands in 20 s left the archive at most 7 s behind. A ramp with a step every 10 s left it 8 s behind, and moves 7. A cut takes milliseconds here, so a large cluster may still starve. |

In the runs of `upgrade well`, `growth`, `damage` and `store`, the rig called `audit` wrongly, so they show nothing of it. `store` also killed MinIO as the restore began, and met the first edge below. It now waits for the download, and has not run so.

## Rough edges

- A restore waits only for a store that has answered it. If MinIO dies just as a step begins, the command stops and must be run again. The manual now says so.
- `archived_through` is absent from `status` for a few seconds after a split.
- If a node finds a changed object while it downloads, the message begins "goes on if you run it again", which is true only with the `--cut` that it then offers.
- If the restored nodes die of their data, `restore` goes on waiting for minutes, and only their logs say why.

Not tried: Kafka, a store that throttles, a damaged piece of a snapshot, whether the archive stops growing, and any large size.
