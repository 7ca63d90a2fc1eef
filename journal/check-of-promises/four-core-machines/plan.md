# The plan

Three clusters run side by side, each founded on three four-core machines with TLS and
`--windows 5s,30s --lateness 60s --max-future 10s --retain-log 3m`. `clients` loads each for 640 s from an eight-core machine, with
seeds 101, 102 and 103. The operator of `chaos` ramps throughout, and also breaks jobs in B. Second 0 came a minute into the load in pass 1, and 20 s into it in pass 2.

Words in code type are steps of `machine`, where a number sleeps. Power loss, cuts and the slow disk come from outside the machine.
Power loss kills the processes and drops unsynced writes; `new-boot` then changes the boot id and clears `/dev/shm`.

## A: one fault at a time

| second | node | fault |
| --- | --- | --- |
| 10 | 1 | `kill 15 start` |
| 55 | 2 | `freeze 10 thaw` |
| 85 | 3 | `kill copy 12 start` |
| 135 | 1 | Cut from the other nodes for 15 s. Clients still reach it. |
| 175 | 2 | All that it sends to the other nodes is lost, for 15 s |
| 220 | 2 | Power loss, `new-boot 12 start` |
| 265 | 3 | Disk at 20 operations a second, for 25 s |
| 315 | 1 | `clock+90 20 clock-90 10 freeze 10 thaw` |
| 375 | 3 | `freeze 10 thaw` |
| 405 | 2 | `caught-up kill empty 10 start` |
| 470 | 3 | `caught-up kill old 10 start` |
| 525 | 1 | `caught-up kill 1 start` |

## B: several at once

| second | node 1 | node 2 | node 3 | what must happen |
| --- | --- | --- | --- | --- |
| 10 | `8 kill 2 start` | | `kill 40 start` | Acks resume without node 3. |
| 85 | | `kill copy 10 start` | | |
| 130 | Power loss after 8 s, `new-boot start` | | `kill 40 start` | No ack until node 3 is back. |
| 205 | `freeze`, power loss, `new-boot start` | the same | the same | Nothing is lost. |
| 270 | `kill 12 start` | `8 kill old 2 start` | `8 kill 32 start` | Only node 3 has the last 8 s. No ack until it is back. |
| 365 | `8 kill empty 4 start` | `kill 12 start` | `8 kill 32 start` | Likewise. |
| 460 | `clock+3600 20 clock-3600 25 kill 1 start` | the same | the same, and `kill 12 start` during the jump | Log time does not follow. |

## C: growth

| second | fault |
| --- | --- |
| 60 | Three eight-core machines join. One is killed after 14 s, for 5 s. One also runs this cluster's clients. |
| when `status` shows 6 logs | Founder 2: `kill 10 start` |
| 240 | Founder 3: power loss, `new-boot 12 start` |
| 290 | Founder 1: `freeze 10 thaw` |
| 330 | A second node joins on each of the six machines. |
| when `status` shows 12 logs | Founder 1: `kill 5 start` |

## The extra run

Seeds 201 to 203, and A has three ledger shards. It was run once, between the passes, to look for more.

| cluster | faults, in order |
| --- | --- |
| A | A kill. A freeze of 20 s. A cut between two nodes. 15% loss and 200 to 300 ms of delay on one, for 30 s. Three kills of a starting node. An empty disk, killed while it rebuilds. Power loss of all, one after another. An old disk. A freeze of 40 s. |
| B | Second 365 of the plan. All clocks an hour back, with a restart. Both others restart in turn beside a dead node. All reboot with clocks 7 hours ahead, put right after 30 s. |
| C | All founders are killed at the first split. At the second, one comes back empty and one freezes. Then a machine with two nodes loses power. |
