# After an upgrade from 0.3.0, a lost event could be called a duplicate

**Found by** the authors, as the limit of [an earlier fix](N-given-up-entries-count-twice.md). It was a known issue of 0.4.

**How it showed.** All three copies of a log lose it back to a snapshot that 0.3.0 took, and `declare-current` gives the rest up. A resend of one of the first lost events is a `duplicate`, so it is never billed.

**Cause.** 0.3.0 joined small identity files across the place of a later snapshot, which so held identities from after its own index.

**Wrong guess.** The earlier entry said that no fix was possible, since a file does not say which entry brought an identity. The log does, for as long as it is there.

**Fix.** A start that finds such a file in its snapshot ignores its own later files and replays the log from the snapshot. Once it is past the file's end, it writes a copy without what the replay brought (`Overreach`).
Later starts prefer that copy, and nothing is joined across the snapshot. The snapshot itself is not changed, since the log's host has checksummed it, and it cannot be taken again without trimming.
If the copy has since expired, the snapshot's file stays forgotten too.

**Cost.** One replay of the retained log, for a log so quiet that its files were joined.

**Left.** A log that is lost before any start of this release has replayed it. Nothing can tell those identities apart any more.

**Test.** `LongMemoryTest.aFileThatAnOlderReleaseJoinedCallsNoLostEventADuplicateAfterOneStartWithTheLog`, in `storage`.
