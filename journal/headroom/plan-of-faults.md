# The plan of faults on separate machines

Kept so that each check can repeat the last. It also runs [on one machine](one-machine.md). `load` and `chaos --url --commands all` run side by side, with seed 101, or 202 where the ledger has three shards. The small clusters have TLS and
`--partitions 18 --windows 5s,30s --lateness 90s --retain-log 3m`.

Nine one-core nodes, numbered 1 to 9, under 24 minutes of load, ramps, rollbacks and broken jobs. One fault at a time.

| second | fault | node | length |
| --- | --- | --- | --- |
| 80 | power loss | control's leader* | 15 s |
| 140 | power loss | the ledger's leader* | 15 s |
| 200 | freeze | control's leader | 8 s |
| 235 | freeze | the ledger's leader | 15 s |
| 275 | cut from the other nodes; clients still reach it | 2 | 20 s |
| 320 | one-way cut: all that it sends is lost | 3 | 20 s |
| 365 | 15% loss, 200 to 300 ms of delay | 4 | 30 s |
| 415 | disk at 20 operations a second | 1 | 30 s |
| 465 | clock 90 s ahead (behind, with ledger shards), then put right | control's leader | 20 s |
| 500 | kill; its data is copied to another disk | 6 | 15 s |
| 565 | freeze | 8 | 70 s |
| 685 | power loss | the ledger's leader* | 15 s |
| 745 | freeze | control's leader | 12 s |
| 780 | power loss | 9 | 15 s |
| 840 | freeze | 5 | 10 s |
| 875 | full disk; restarted if it exits | 4 | 20 s |
| 940 | kill; back with an empty disk | 7 | 15 s |
| 1020 | kill; back with the copy from second 500, once node 7 is rebuilt | 6 | 15 s |
| 1110 | power loss | all | restarted at once |
| 1225 | machine destroyed | 3 | for good |

\* As seen about a minute before second 80, or before second 685.

Meterline: six three-core nodes under 30 minutes of load. A 12-minute ramp begins at second 900. T is the first time after
second 905 that is 1 s past a full minute, so that every other fault begins just before a window is due.

| second | fault | node | length |
| --- | --- | --- | --- |
| T | kill | the ledger's leader | 15 s |
| T + 90 | freeze | control's leader | 15 s |
| T + 180 | kill | control's leader | 15 s |
| T + 270 | kill | 5 | 15 s |
| T + 360 | freeze | the ledger's leader | 15 s |
| T + 450 | freeze | 4 | 15 s |
| T + 540 | kill | 6 | 15 s |
