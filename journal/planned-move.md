# Closing a cluster for a planned move

`restore --nothing-lost` calls every window complete. In 0.4 that rested on the operator's word that senders had stopped. One that had not got `accepted` for events that no cluster would bill.
So the last backup must stop the old cluster from accepting, through any restart, failover or split, and the file must prove it.

| Where "closed" lives | For | Against |
| --- | --- | --- |
| Control's config, checked where a request arrives | Few lines | A node with an old copy accepts, and the Java client writes straight to the logs. Nothing is proven. |
| An entry of its own in each log | Proven by each log | New formats for entries and checkpoints, a call to each log, a rule for splits, and no order between closing and reopening. |
| A field of the epoch | Epochs already reach every log in order, and are in its checkpoints, its heirs, the ledger and the backup | It takes effect with the next tick, up to a second later. |

The epoch was chosen. It needed no new stored format but the field.

A log's leader obeys from the batch that carries the epoch, so no accepted event follows it in the log. A backup asks each leader, once it has confirmed that it leads, whether it is closed, and only then whether
the ledger has all its events and backfills. In the other order a backfill could slip in between.

**What senders get.** `unknown`, with 503 and the cause. Every client keeps such an event, and the Kafka source commits no offset past it. `refused` would make dead letters, and `too_late` would put it on a list that no backup holds.
A resend of an event that counted is still a `duplicate`, so a sender can settle what was in doubt.

**Corrections.** A restatement after the last backup would vanish too. The ledger ends operators' runs at the closing epoch, and begins none until it is open.

**The command.** `backup --close` first takes an ordinary backup, and checks for unfinished restatements. It reads the late list [once the cluster is closed](bugs/N-late-sender-bars-a-move.md). Without the first backup, a mistyped file name would stop all senders, and show only an hour later.
`backup` without the option never closes anything.

**What nearly went wrong.** A restore takes any epoch inside a large window as a sign that another build may have counted events there, and refuses backfills up to that window's end. The closing epoch always lies inside the
last large window, so all that senders held for the rest of that hour would have been refused. `Routing.closesOrOpens` leaves it out.

Closing also falls inside a small window with rows, and inside the lateness of earlier ones. The new cluster refused backfills of all that time as `may_have_counted`, so what senders were told to keep could not be billed.
0.4 asked operators to stop at a boundary. Now that [identities come along](identities-in-a-move.md), each page of them says how far its log has forgotten, and the restore's last slice brings the latest of those times.
Only earlier events are refused, as the old cluster would have. The time cannot be in the first record, since logs go on forgetting while the file is written.

**What is left.** Senders wait until the largest open window has sealed, up to 75 minutes with the defaults, as in 0.4. A later `reopen` [marks the file](last-backup-is-used-once.md). A file of 0.4 has no proof, and is taken on the operator's word as before,
since a move is a way to upgrade.
