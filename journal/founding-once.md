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

**Tests.** `FoundingSimulationTest` runs the rule with three to five founders, and catches four mistakes made on purpose. `ControlPlaneTest` covers its records, and `OneCommandLineTest` real processes.

## The order

That still took silence for proof: founders that were removed or cut off, and all wiped, [founded again](bugs/B2-removed-founders-found-again.md). No rule among them can help, since they hold
exactly what they held at the first founding. Something must be there the first time and not the second.

| Option | Against |
| --- | --- |
| Knock at removed founders too | It shows the peer secret to whoever has the address now, and does nothing for a cut link. |
| A charter whose right to found expires | It is unsafe until then, too short for a slow installation, and rests on the clock of a new machine. |
| No `--found` in the service file, and a chart that passes it only at installation | A pod keeps its command line, a rendered chart is always an installation, and deployed service files stay unsafe. |
| A command that calls the founders | A founder that waits serves no HTTP, so it would need the peer port and a node's certificate. |
| **An empty file in one founder's data folder, which the founding deletes** | One more step on separate machines. |

A wiped disk lacks the file, so every deployed service file and chart is safe as it is. The others follow the one that has it, by their disks' numbers.
`init` also leaves an order beside the charter, which the first founder that can delete it takes. So a script that makes a charter and starts nodes on one machine works as before, and only once.
