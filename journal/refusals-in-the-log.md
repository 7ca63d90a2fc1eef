# Refused events in the input log

**The problem.** Up to 0.4, refusals had [a replication of their own](refusals.md). Each late event cost two SHA-256 hashes, a read and a write in RocksDB, on three nodes, and a run's verdicts waited for that.
So [one tenant's flood held up everyone](bugs/H4-late-flood-stalls-acks.md). Nearly all of that work was for a listing that nobody might ask for.

**The floor.** A late event must be parsed, routed, looked up among the identities, replicated and answered, as an accepted one is. It needs no new identity, job or row, but its bytes must be kept. So it should cost about the same.

## Choices

Only the chosen options were built. The others were reasoned about.

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which entry? | One of its own after the verdict; a section of the batch | A section. With 2% of events late, nearly every run has one, so entries would double and every ack would wait for two. Invalid events, which may reach no log, and settlements go in a later batch. |
| Where after the trim? | RocksDB in each replica; a file for each checkpoint; one stream in files of 4 MiB | The stream. RocksDB brings back the cost for each event, and a trickle would make 5,760 files a day. A snapshot links to full files, and copies the last only if it has grown. |
| When is it synced? | With each entry; with the snapshot | With the snapshot. A checkpoint says where each stream ends, so a start takes the newest bookmark that its files reach, and replays the rest. |
| How is it listed? | Scan for each page; a derived RocksDB; an index in memory | 8 bytes a record: 36 bits of its key, and its offset. A leader builds it at the first read, and the collector may take it. Billing three million events would take 300 scans. |
| Whose 512 MiB? | A share for each log; the node's | The node's, taken from its fullest log. A tenant reaches few logs, so with 96 a share would be 5 MiB. Replicas may thus drop at different places, and each counts its own. |
| How does a backfill settle? | A record for each event; only where it hides one | Only there, as before, or a large backfill would push out unbilled events. |
| Older lists? | Read them where they lie; hand them to the logs | Hand them over, or they would go with their nodes. A leader takes one copy of the three. What it adopts takes no room, since RocksDB had compressed it. |

A file says from where the stream is kept. Without it, a start could not tell dropped files from lost ones, and would replay hours of log after every flood.

## Measured

Three nodes with one quiet core each. One tenant sends 150,000 events a second, in time and then too late, while others send 1,000. One run each.

| | In time, CPU-s a million | Too late | Late verdicts a second | Others' ack p99: in time, too late |
| --- | --- | --- | --- | --- |
| Before | 3.8 | 87.4 | 30,725 | 0.09 s, 7.08 s |
| After | 3.6 | 4.4 | 149,925 | 0.07 s, 0.09 s |
| After, with the new scanner and admission control | 3.8 | 4.4 | 149,950 | 0.05 s, 0.09 s |

The figure before includes the work on requests that then got no verdict. The events were small, and large ones were not timed.

On a machine with several times more work than cores, 0.4 refused 500,000 events and billed 5,000. After the upgrade the logs had the rest within 47 s, and `late bill` billed exactly 495,000.
Four million more then filled the list, which dropped 930,584.

## What it costs

- **Records are not compressed.** Those 500,000 took 82 MB where RocksDB had 31, so a list holds 3 million such events, not 8. LZ4 over packs of records would restore that, but would triple the index and the time to build it.
- A refusal lies in the log for its retention, as a whole row, which is larger than an accepted event. A flood now takes disk as accepted events do.
- A listing needs each log's leader. With two of three nodes down, the third no longer lists anything.
- There is hardly less code: the files and the index replace the copier and the refiller. But none of it decides what is replicated.

**What failed.** After a restart with a full list, that machine's leaders took over 8 s to index it, and the first page had only missing nodes. A leader that has the request and is silent is now asked three times. That is tested with a mock, and was not run again at full size.

**Tests.** `RefusalFilesTest`, `ReplicaListsTest`, `RefusalsTest`, `RefusedListsTest` and `chaos`, which checks both lists.
