# A resend with a new time counted twice on a busy cluster

**Found by** the authors. It was the first known issue of 0.4. A tester, a model, found its second form, W17.

**How it showed.** Nodes of 0.4 with no memory or cores to spare accepted an id again 45 s after its first acceptance, with `--remember 24h`. And a dead letter whose event had since counted with a new time was
`adjusted` by a backfill, so it was billed twice.

**Cause.** An identity that had left memory was searched for every event only as far as the cores allowed, and otherwise by the event's time, which a resend need not keep. Disk was rationed in the same way.
So the span shrank in silence as the load grew. Only `late bill` searched everything.

**Fix.** [`--remember` is a promise](../remember-is-a-promise.md). There is one way to look an identity up, for every way in, and it searches all that is kept. The path for `late bill` is gone.

**Cost.** A cluster whose rate does not fit its span now refuses new events, after a warning, where it used to go on and risk double bills.

**Tests.** On real nodes, `FullMemoryTest`, `LongMemoryTest.withNoMemoryToSpareItIsFoundOnDiskWhateverItsTimeEvenAfterEveryDiskWasReplaced` and `IdentitiesOnDiskTest`. Also `RememberTest` and `IdentityRoomTest`.
