# A dead node's name that hangs in DNS

**Problem.** Netty resolves a name on the connection's network thread, which carries other nodes' calls too. Where a
name disappears with its machine and the name server is silent, each attempt to reconnect blocks that thread.

`dead-name/dead_name.py` kills one of three nodes, and then makes each look-up hang for up to 10 s and fail. It sends for 45 s.

| Build | Longest gaps in acks, s |
| --- | --- |
| 563aaad | 10.10, 10.06, 6.24, 0.11 |
| Look-ups on their own threads | 0.11, 0.10, 0.10, 0.10 |

**Choice.** The system's resolver on a thread of its own, one look-up at a time for each address. After 250 ms the last known
address is tried, so a live node that restarts stays in reach. Netty's own DNS client was not tried: it would add a
dependency to the client jar, and it ignores `nsswitch.conf`.
