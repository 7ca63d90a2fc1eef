# Moves for room, and full replicas

Can [placing replicas by their growth](../room-follows-growth.md) hurt a cluster? A model that wrote none of it ran [`scenes.py`](room/scenes.py) on real nodes, each with a tmpfs for its disk.
`switchyard load` checked every total against what it had sent. Most scenes ran once, on a crowded machine, so the times say little.

| Promise | Scene | Result |
| --- | --- | --- |
| Nothing moves while every node has room | `healthy`: six nodes, bursts of four times the rate, and a tenant with 40% that changes every 45 s | No move in three minutes, with disks up to 29% full. The same in an earlier run with larger disks. |
| A full disk costs no event, and no replica goes back | The same, as another program fills one disk for 45 s | Exact. Four replicas left that node, and four others came once it was freed. |
| A kill in mid-move costs no event | `kills`: three nodes grow to six, under stored and judged acks. A move's source, a move's target and control's leader are killed, once each | Exact, and each move ended. But [a new node stopped by itself](../bugs/new-node-stopped-when-its-first-move-was-given-up.md), so the rest ran on five. |
| Stored acks outlast a log's move | The same | Exact, with 123,250 events once in doubt. Inboxes do not move: new ones were founded on the logs' new nodes. |
| Replicas stay in different zones | All, five times a second | Held. |
| A kill does not spoil a snapshot that is being made again | `shrink`, with an archive, which is then restored | Exact. The new cluster exported the same 22,763 rows. One kill, within milliseconds of the log's line. |
| A full replica catches up after a shorter `--remember` | `behind`: its leader has trimmed the log | Back after 139 s, at the leader's next trim. |
| | `young`: its disk is full of entries that have yet to expire | Back after about six minutes. Its leader trims only every 180 s while a member is behind, and with an archive it keeps trimmed entries until the next trim. Only then does it offer a snapshot. |
| A cluster with nodes of 0.6 moves nothing for room | `mixed`: three of six run 0.6, and disks differ | Exact, and no move. None began in the 110 s after `upgrade finalize` either; control may watch rates for 120 s first. |

A replica that a given-up move left behind [went on copying its log](../bugs/target-of-a-given-up-move-went-on-copying.md). That was seen on other machines, and reproduced in a test.

**Not tried:** a power cut, a healthy cluster that is more than a third full, moves for memory, and more than six nodes.

Nodes in other mount namespaces cannot see these nodes' folders, and may sweep their boot records from `/dev/shm`. A restart in these scenes may therefore wait for all its peers.
