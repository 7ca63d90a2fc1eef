# Journal

Why Switchyard is built as it is: one entry for each decision, with the options, their numbers and the wrong guesses.
An entry records what was known then, and its figures are not kept current. A folder beside it holds its models and the
code that lost, outside the build. "The starting design" and "the contract" are the sketch and the promises that were
written before any code.

| Area | Entry | Question |
| --- | --- | --- |
| Logs | [Choice of log](choice-of-log.md) | Ratis, Kafka or BookKeeper? |
| | [Few logs](few-logs.md) | What did real traffic cost, and should a partition be a Raft group? |
| | [Rejoin gate](rejoin-gate.md) | How does a replica come back with an old or empty disk? |
| | [Voting out](vote-out.md) | How does a machine reboot beside a dead one, and what must that give up? |
| | [Votes for a newcomer](stranger-votes.md) | How does a member that missed a move help to elect a leader? |
| | [The last good copy](last-good-copy.md) | What is damage, and when may a replica delete anything? |
| | [Waiting for room](waiting-for-room.md) | What does a replica do on a full disk, and how is every failed write tested? |
| | [Founding once](founding-once.md) | How is `--found` safe at every start? |
| | [One copy of a group](one-copy-of-a-group.md) | What proves that a group or a cluster does not exist already? |
| | [Piecing a log together](piecing-a-log-together.md) | How does a group go on when every copy is damaged somewhere? |
| | [Raft transport](raft-transport.md) | Ratis's gRPC, or our own? |
| | [Restart](restart.md) | How does a start not depend on how much log is kept? |
| | [Loading](loading.md) | How is a replica useful before it has read its identities? |
| | [Busy cores](busy-cores.md) | Why did a handover cost more than a crash, and where should leaders go? |
| | [Acks first](acks-first.md) | Why does a saturated node fall so far behind, and who gets its core? |
| | [Last seconds](last-seconds.md) | What made a patch, a power cut and the worst failovers slow? |
| | [The plan of faults on one machine](headroom/one-machine.md) | What stalls one-core nodes? |
| | [Headroom](headroom.md) | Why did a cluster with idle cores fall behind, and who should win an election? |
| | [The log's cost](log-cost.md) | What does an entry cost with a few logs, and which old mechanisms still gain? |
| | [A log of our own under Ratis](own-log.md) | What does writing past the page cache save, and which reflection is still needed? |
| | [Stepping aside](stepping-aside.md) | When should a leader give up, and how soon can a new group elect one? |
| | [Draining a handover](draining-handover.md) | Why did one handover slow every sender? |
| | [A node's start](node-start.md) | Where do its fixed seconds go? |
| | [Failover](failover.md) | How is a leader replaced sooner, and handed back gently? |
| | [Small nodes](small-nodes.md) | Who waits under overload, and how long is a leader's silence borne? |
| | [Small nodes again](cold-and-flooded.md) | What did a silent node, a flood and cold code still cost? |
| | [Detours](detours.md) | How does a call get past one cut link? |
| | [Sick machines](sick-machines.md) | How is a machine that stalls told from noise? |
| | [Rolling restarts](rolling-restarts.md) | Why did a planned restart collapse under load? |
| Control | [Control order](control-order.md) | One order of ticks and epochs, or a two-phase handoff? |
| | [Changing control's rules](changing-controls-rules.md) | How does a rule change without changing what old entries did? |
| | [Control logs results](control-logs-results.md) | How does a replay stop depending on the rules? |
| | [A cluster version](cluster-version.md) | How do two releases run side by side? |
| | [Conversion](conversion.md) | How is the data of 0.1 to 0.4 converted once, and what still is not? |
| | [Hour ownership](hour-ownership.md) | One rule for every size, or hours as sums of minutes? |
| | [Log time](log-time.md) | What is the time when one clock is wrong, or all jump? |
| | [One wrong clock or file](one-wrong-clock-or-file.md) | How does neither change a count? |
| | [A dead node's name](dead-name.md) | Why did DNS stop acks? |
| | [Replica placement](replica-placement.md) | How are replicas moved without a stored plan? |
| | [Copysets](copysets.md) | How are fatal pairs of failures made rarer? |
| | [Regions](regions.md) | What does one cluster in three regions need? |
| | [Leaders follow load](leaders-follow-load.md) | How is a slow machine relieved without flapping? |
| | [Room for replicas](room-for-replicas.md) | How does control know where a rebuild fits? |
| Ramps | [Bucket choice](bucket-choice.md) | Which buckets make 1% of the events? |
| | [Ramp guard](ramp-guard.md) | When is a candidate bad, and its machine not to blame? |
| | [Guarded sealing](guarded-sealing.md) | How does a bad version never reach an invoice, and what does that cost? |
| | [Price ramps](price-ramps.md) | How is a change that is meant to alter totals guarded and timed? |
| | [Guarded backfills](guarded-backfills.md) | Which build bills each row of a backfill? |
| | [Stateful jobs](stateful-jobs.md) | How is a job that keeps state caught? |
| | [Splitting logs](splitting-logs.md) | How does a cluster get more logs while it runs, and forget no identity? |
| | [Growth, measured](growth-measured.md) | What do 3, 12 and 48 machines hold, founded or grown, and what broke? |
| | [Room follows growth](room-follows-growth.md) | How do nodes come to fill together? |
| | [Dividing identities](dividing-identities.md) | How could a split stop copying them? |
| | [Lanes and cursors](lanes-and-cursors.md) | How does a shadow or a standby never hold a window up? |
| Events | [CloudEvents decoder](cloudevents-decoder.md) | Jackson, or a scanner of our own? |
| | [Event columns](event-columns.md) | In what form does an event go from JSON to the log and to a job? |
| | [The second scan](second-scan.md) | Should a leader scan `data` again, and a follower hash again? |
| | [One scan](one-scan.md) | How is an event read once in any spelling, and what must stay on a leader's thread? |
| | [Packing at the gateway](packing-at-the-gateway.md) | How much of a leader's work can a gateway do? |
| | [Misread input](misread-input.md) | Where is an amount looked for, and where are a client's bytes judged? |
| | [Parked events](parked-events.md) | How do events from fast clocks take bounded memory? |
| | [Refusals](refusals.md) | How does a refused event outlive the node that refused it? |
| | [Refusals in the log](refusals-in-the-log.md) | How does a late event cost little more than an accepted one? |
| | [Late events stay billable](late-events-stay-billable.md) | How is an event billed once after its identity is forgotten? |
| | [Routing and failover](routing-and-failover.md) | How do senders gather events and follow a new leader? |
| | [Identity store](identity-store.md) | Full fingerprints in memory, or short tags confirmed on disk? |
| | [Identity growth](identity-growth.md) | How does the index stay under 6 bytes while it grows? |
| | [Identity volumes](identity-volumes.md) | How do three replicas take 11 bytes, and start without building an index? |
| | [Identity cost](identity-cost.md) | How does a follower remember an identity with no cache miss, and a leader with one? |
| | [Long memory](long-memory.md) | How is "too late" certain, when each replica forgets as its room runs out? |
| | [A resend with a new time](new-time.md) | How far back can it be caught, and at what cost? |
| | [`--remember` is a promise](remember-is-a-promise.md) | What gives way when identities outgrow their room? |
| | [Identities in a move](identities-in-a-move.md) | How does a new cluster know what the old one counted? |
| | [A day of identities](identities-for-a-day.md) | How does each fit in 7 bits? |
| | [Memory limit](memory-limit.md) | What happens when identities do not fit? |
| | [Connection rush](connection-rush.md) | How does a node stay reachable while thousands connect? |
| | [Relay](relay.md) | How does a gateway avoid calling 1,000 leaders? |
| | [A fixed grid](grid.md) | How do calls grow only with the square root of the cluster? |
| | [12 and 48 machines](real-network.md) | What does each hold, with one distribution of tenants? |
| | [Two hundred machines](two-hundred-machines.md) | What do they hold, and what sets the limit? |
| | [The inbox](inbox.md) | How can an ack wait for one log, and each identity still count once? |
| | [Stored acks on real nodes](inbox-on-nodes.md) | How does a node host inboxes? |
| | [Stored acks in outages](inbox-outages.md) | How do senders go on while a log is down, full or overloaded? |
| | [Stored acks in clients](stored-acks-in-clients.md) | How do the Java client, Kafka and tokens get them, and what does each way take? |
| | [Senders choose](senders-choose.md) | How is a request timed, and what does choosing a node gain? |
| | [Commit schedule](commit-schedule.md) | When do workers send rows to the ledger? |
| Speed | [Cost per event](cost-per-event.md) | What halved the baseline's cost, and what did not? |
| | [Where the time goes](where-the-time-goes.md) | What does the main job wait for at full size, and what do 12 machines hold? |
| | [Twelve machines](twelve-machines.md) | What does each hold with stored acks, a full memory and one machine sick? |
| | [Blocks from the gateway](blocks-from-the-gateway.md) | What does an event cost in bytes and CPU if the gateway makes its block? |
| | [One loop for an entry](one-loop-for-an-entry.md) | What does a shorter chain of threads save? |
| | [The cost of a stored event](cost-of-a-stored-event.md) | What do an inbox's bytes and entries cost, and when is an entry sorted? |
| | [Real traffic](real-traffic.md) | What does Meterline's load cost now, and why is it not six times cheaper? |
| | [Worker feed](worker-feed.md) | What does a worker cost, and why is a ramp dearer? |
| | [Worker tallies](worker-tallies.md) | What halved the workers' cost, and what do other aggregates cost beside sums? |
| | [Compilers](compilers.md) | Why did compiling take a ninth of the CPU, and what suits one core? |
| | [Client data](client-data.md) | How does the Java client write `data` without garbage? |
| | [Tenant spread](tenant-spread.md) | Over how many partitions does a tenant spread? |
| | [A wider spread](wider-spread.md) | How do the largest tenants spread further, and forget no identity? |
| | [One loop](one-loop.md) | How many threads does a request need, and when do they wake? |
| | [Batch delay](batch-delay.md) | How long does a leader gather events? |
| | [A beat of 10 ms](quick-beat.md) | What do quick acks cost, and is one log better than three? |
| | [An entry's cost](entry-cost.md) | What is paid whatever the rate, and what would one log save? |
| | [Two beats](two-beats.md) | What would acks in 20 ms cost, and why not one log? |
| | [Workers and flags](workers-and-flags.md) | Why do workers cost more than in 0.4, and what do levels cost plain sums? |
| | [Other interfaces](other-interfaces.md) | What do `send`, Kafka, `export` and the sink cost beside 0.4? |
| | [Pauses](pauses.md) | Which collector, and which settings? |
| Totals | [Ledger reads](ledger-reads.md) | What do linearizable reads cost, and what bounds the ledger's memory? |
| | [Quick reads](quick-reads.md) | How is a leader confirmed with no extra round trip? |
| | [Row store](row-store.md) | How does the ledger hold more rows than its heap, and cheaply? |
| | [Shared runs](shared-runs.md) | How often must the ledger touch a row? |
| | [Large replies](large-replies.md) | How are millions of rows sent to a slow reader? |
| | [Rows](rows.md) | How does one row hold any aggregate, at no cost to sums? |
| | [Hostile jobs](hostile-jobs.md) | How does a job's mistake stop only its version? |
| | [Backup](backup.md) | How is history restored without changing a sealed reply? |
| | [A planned move](planned-move.md) | How is the last backup known to hold every event? |
| | [A last backup is used once](last-backup-is-used-once.md) | When can `--nothing-lost` be true? |
| | [Scale](scale.md) | What gives way first as machines are added? |
| | [960 machines](thousand-machines.md) | Why does HTTP miss its limit on 960 one-core machines? |
| | [Ledger shards](ledger-shards.md) | How are rows divided while a window keeps one version? |
| | [Adjustments](adjustments.md) | How is a sealed window corrected exactly once? |
| | [Revisions](revisions.md) | How far can one model replace the special cases of correcting? |
| | [Backfills in bulk](backfills-in-bulk.md) | How does a large backfill cost about as much as live events? |
| | [A tenant's month](month-reads.md) | How are thousands read each second, and none stale? |
| | [Long work](long-work.md) | How do restating and auditing read the log once, and outlive any node? |
| | [Levels](levels.md) | How is what runs billed, with no state to move in a ramp? |
| | [Levels and doubts](levels-and-doubts.md) | What does a level do while its job is not known? |
| | [The archive](archive.md) | How does one layout serve disputes, repairs and a restore? |
| | [A restore decides nothing](restore-decides-nothing.md) | How does an archive give back what was decided? |
| | [A restore loads state](restore-loads-state.md) | Which copies of the groups make a whole cluster? |
| Around it | [Local cluster](local-cluster.md) | How does `up` found once, and know its processes? |
| | [Kubernetes](kubernetes.md) | What holds a rolling update until a node has caught up? |
| | [Kafka redelivery](kafka-redelivery.md) | Did a dead letter's event count after all? |
| | [Sending damaged files](sending-damaged-files.md) | Should `send` salvage events? |
| | [PostgreSQL sink](postgres-sink.md) | How does it keep up, and outlive a frozen copy? |
| | [Right, or it fails](sink-right-or-fails.md) | How does a query of PostgreSQL know that its period is whole? |
| | [Period export](period-export.md) | How is a month added up in bounded memory? |
| | [Charts](console-charts.md) | Where does the console's history come from? |
| Reference | [Internals](internals.md) | What are the timers, files and internal limits of release 0.3? |
| | [Test tools](test-tools.md) | What do the simulator, `chaos` and `bench` vary and check? |
| Evidence | [Bugs](bugs) | For each bug since release 0.3: who found it, why it happened, and which test shows the fix? |
| | [Verifier](verifier.md) | How is every final read checked at full rate? |
| | [An honest `bench`](honest-bench.md) | What do real senders send, and how is the generator kept out of the figures? |
| | [Simulator](simulator.md) | Which mistakes does it catch, and what did it find? |
| | [Invoices in the simulator](simulated-invoices.md) | How are restating, restoring and every invoice checked? |
| | [Bugs found by faults](bugs-found-by-faults.md) | What broke on real processes? |
| | [A check of the promises](check-of-promises.md) | Do they hold while separate machines fail, and what do faults cost? |
| | [What `chaos` could not see](blind-spots-of-chaos.md) | Which gaps let bugs by, and how were they closed? |
| | [Checking the promises of 0.5](checking-the-promises-of-0.5.md) | Does a record of faults under load bear out each promise? |
| | [Testing 0.6](testing-0.6.md) | What did testers find in 0.5 and in its fixes, and what did those cost? |
| | Testing 0.7: [an event's path](testing-0.7/event-path.md), [sick machines](testing-0.7/sick-machines.md), [late events and the sink](testing-0.7/late-and-sink.md), [stored acks](testing-0.7/stored-acks.md), [restores](testing-0.7/restores/README.md), [room](testing-0.7/room.md), [corrections](testing-0.7/corrections/README.md), [seeds](testing-0.7/seeds.md) | What did new testers find in each mechanism? |
| | [Ordinary mistakes](ordinary-mistakes.md) | What did new bad inputs break? |
| | [Safeguards](safeguards.md) | Does each test fail without its safeguard? |
| | [A quicker CI](quick-ci.md) | Why did it take 30 minutes on idle cores? |
| | [Flink as a peer](flink-peer.md) | How was the peer tuned? |
| | [The figures of release 0.2](release-0.2-figures.md) | What did the previous release measure, on one machine and on 940? |
| | [The figures of releases 0.3 and 0.4](release-0.4-figures.md) | What did they measure? |
| | [Earlier runs on many machines](earlier-scaling.md) | What did releases before 0.5 hold? |
