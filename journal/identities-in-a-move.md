# Identities in a planned move

## The problem

A backup held no identities. After a move, a resend with a new time counted again, so [`--remember`](remember-is-a-promise.md) ended at every move. They can be many gigabytes, and three things make them hard to hand over:
a store has only fingerprints, those are keyed by the cluster's secret, and a fingerprint does not say which tenant or partition it is of.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which key? | Found the new cluster with the old key; keep whole identities; look each event up under both | Both. The first needs the file at the founding, which a standby does not have. The second is several times the disk, for every cluster. A log notes the keys, and stops using them once it has forgotten the last identity that came with them. A second move passes them on. |
| Which log? | Demand the same logs; one store on each node; copy to every log that could be asked | Copies. `IdentityTransfer.heirs` works them out from both partitioners. A cluster that is cut alike holds each once. Any other may hold them several times until they expire, and `restore` says how often. |
| How do they reach the replicas? | Install files; entries of the log | Entries. Replication, snapshots, splits and recovery then need nothing new. The log holds 12 bytes for each while it is retained. |
| What kind of entry? | A section of a batch; a barrier | A barrier. It voids what a leader had judged without knowing them, and the leader starts afresh with the new keys. The store also drops a leader's claims when identities come from elsewhere, which is safe only there. |
| Where in the backup? | Records; a second file; after the end | After the end. Records all pass through the ledger's log, and a second file gets left behind. |
| For how long? | A whole span from the restore; what was left | What was left, rounded up to the youngest of a generation, so the oldest of all logs are sent first. A fresh span would need up to twice the room. |

Only a closed cluster's backup that holds every event has them. Any other may lack events, and their resends must count. For the same reason they are left out if the old cluster's clocks had jumped.

Each arrival names its place in the file, and a log ignores one that is not further on. So a retry adds nothing twice, and a restore that is run again goes on. One that was shared among fewer logs than there are now is void.
A log that splits off has its parent's keys and not its place, which differs with when each replica is founded. That was found by reading.

## Measured

One run, with three nodes and the command on 11 cores of a busy machine. 20 million identities made a file of 264 MB. Fetching them again took 5.5 s in all, and the restore 8.5 s, or 7.9 s with a node killed meanwhile.
The new nodes each held 20 million, so none came twice. 200,000 resends with new times were all duplicates. Gigabytes were not tried.

## Limits

- The new cluster cannot know the old identities until the restore, so it [stays closed until then](bugs/N-resend-before-restore.md).
- Until they expire, each event is hashed and looked up once more for each earlier cluster.
- The file has the old cluster's key for fingerprints, so only an operator's token may take it.
