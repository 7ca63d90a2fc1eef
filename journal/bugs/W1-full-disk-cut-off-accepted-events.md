# A full disk destroyed accepted events

**Found by** a model that filled the disk of three busy nodes at once, and compared the final window with what had been accepted.

**How it showed.** The nodes exited, as the README said they would. After the restart, hundreds to thousands of accepted events were
missing, and `status` showed nothing. If a replica had marked the lost entry as committed, the log never elected a leader again.

**Cause.** `SegmentWriter.write` flipped its buffer, and a failed write left it so. The writer's `try` then called `close`, which tried
to be tidy: it synced again, and truncated the file to `bufferStart + buffer.position()`. That was now the start of the last block,
so the truncation cut off the end of the last entry that had been synced and acknowledged. One such replica is healed by its peers. Disks that
fill together lose the same entry.

**Fix.** `close` only closes. The padding is cut off in `finish`, which runs only while nothing has failed, and by the next start's repair.
`write` works on a duplicate of the buffer, so a failure leaves the writer as it was. A flag that skips the truncation after a failed write also
works, but leaves a second sync after a failed one, which Linux may answer with success for data that it has dropped.

**Cost.** None on the write path. A log that was closed in good order now ends in up to a block of zeros, as a killed one always did.

**Why no test saw it.** `FullDiskTest` threw its error from a step beside the writer, so no write was ever under way, and only one replica met it.

**Test.** `LogFaultsTest` fails the disk at each change in turn. Without the fix it loses an entry at the sixth.
