# A replica waits for room, where its node used to exit

**Problem.** A node refuses events long before its own data fills the disk, but another program can take the last byte between two looks. The node then exited,
and could not start again until somebody made room. The log was only the first of five places that did so: the others were a stored vote (by way of reopening),
the ledger's rows and sealed history, a jar's chunks, and identities past their limit in memory.

| Option | For | Against |
| --- | --- | --- |
| Write each log file beforehand | A write to it cannot run out of room. | Java has no `fallocate`, so every byte is written twice, up to 16 MiB ahead for each replica. It does nothing on a copy-on-write file system, and covers one of the five places. |
| Repeat the failed write | No cost while there is room. | One place again. RocksDB and a half-applied entry cannot be repeated, and closing needs a way to end the wait. |
| **End the replica's run, and open it again once there is room** | One rule for all five. It is the path of a crash, which is the best tested. | The replica answers nothing meanwhile, and then replays from its bookmark or snapshot. |

The last was built; the others were not measured. `DiskRoom.ranOut` knows a full disk by the system's words, as `DamageException` knows damage. Once a second the replica
writes a file of 1 MiB, since the count of free bytes shows neither a quota nor a process's limit. Its promises stay in memory, so it needs no peer to come back. If the log's
writer failed while a run was closing, the step that was to follow is dropped, since it may go by entries that never reached the disk.

**A failed sync of the log still stops the node,** also if its reason is a full disk, as on NFS. Linux may drop the pages, and call the next sync a success.

**What is left.** Stopping does not bring dropped pages back either. The log is read past the page cache, so a start sees what the disk really has. Identity files and rows are not:
one whose sync failed once can pass its check from the cache, enter a snapshot, and turn out damaged after a reboot. Checksums then find it, and a peer's copy replaces it.

## Failing every change

`FaultyDisk`, in `test-support`, wraps `java.nio.file.FileSystem`, so the product has no hooks. It counts creations, writes, syncs, truncations, renames, links, deletions and closes.
A test runs once for each, with one of six faults there, then drops all that was not synced, and starts again.

| Test | Covers |
| --- | --- |
| `LogFaultsTest` | Appends, cuts, new files, and the repair at a start |
| `ReplicaFilesFaultsTest` | Founding, votes, the archive, bookmarks, own and peers' snapshots, removal |
| `IdentityFaultsTest` | Writing, joining, forgetting and snapshotting identities |
| `LedgerFilesFaultsTest` | Restoring and snapshotting rows and sealed history |
| `DiskFaultsTest` | A real group, whose three disks fail at one seeded change |

With W1 fixed they found nothing more. The [emptied vote](bugs/full-disk-emptied-the-vote.md) was found by reading, since Ratis uses `java.io.File` and so goes past the wrapper. So do RocksDB and the
appends to rows, which only `chaos --faults full_disks` reaches. A power cut here keeps all names, so a missing sync of a folder would not show.
