# A resend was called a duplicate of an event that never counted

**Found by** the simulator, in one of 1,700 seeds. Only one seed in 25 uses the real identity store. Release 0.4.0 has the same code.

**How it showed.** An event got `duplicate`, and no log had it. Its sender would have dropped it.

**Cause.** It takes a node with identities on disk, where every run waits for a search. A resend met the claim of its original, whose batch was still in flight. The search noted that as a hit, to spare
itself the sweep. A barrier then voided the batch and dropped the claim, but the search came back and reported the hit.

**Fix.** A search still skips what was found in memory, but never reports it. The look-up that follows finds it again if it counted: in memory, or in a volume newer than the search.

**Cost.** A byte for each event of a search.

**Test.** `LongMemoryTest.aSearchThatHasWaitedFindsAClaimedIdentityOnlyIfItsBatchCounted`.
