# `--found` is safe at every start

**Problem.** A StatefulSet or a service file has one command line. In 0.4, `--found` refused a used folder, so that it could not stay there. On an empty folder it
asked a few nodes once, took silence for "no cluster", made the founding replicas, and served the charter's first token. The gate holds such a replica while its group is
still on the founders. Once a group has moved away, empty founders are all the members that they know, and can elect a leader of a second history.

| Option | Against |
| --- | --- |
| The first node founds, as many charts do | That node's lost disk founds again. |
| A majority of the founders say that they are new | Two lost disks would found beside the third, which has the data. |
| All say so, and whoever hears of a member joins | The first to found makes the others join. With over three founders, some group then has no founder at all. `KEEPS_NO_DISKS` in the simulation shows it. |
| **All say so, and name their disks** | Founding waits for every founder, as the gate already did. |

Each empty founder stores a random number. It founds once two rounds in a row give the same numbers, all new, and stores them. Whoever finds its own number in
such a set founds too, and whoever meets any other member joins. One round is not enough: a slow asker can hear one founder before the founding, and another after it has lost
its disk (`TRUSTS_ONE_ROUND`). A node answers only once it has looked at its disk. One that was started without `--found` does not count as willing, and one that is no founder ignores the flag.

**The knock.** A tester drained all three founders, gave them new disks, and started their service. They founded a second cluster beside the live one, which accepted
events that the first had counted. An empty founder knows only the charter, so the cluster has to call: control's replicas on other nodes knock at one founder four times a second,
and an empty founder listens for a second before it says that it is new. That adds up to a second to a founding. Nobody knocks at a founder that was removed or has moved, since its address may be a stranger's by then.

**What is left.** If every founder is empty at once, and no other node is named with `--join` or heard within that second, nothing is left to say that there was a cluster, and they found a new one.
`up` passes `--found` only for a new folder, since it can know.

**Tests.** `FoundingSimulationTest` runs the rule with three to five founders, and catches four mistakes made on purpose. `ControlPlaneTest` covers its records, and `OneCommandLineTest` real processes.
