# `late bill` billed an event that its sender had had accepted with a new time

**Found by** a tester of the operator's tools, a model.

**How it showed.** An event was refused as too late, and its sender sent it again with the present time, which was accepted. Once that identity was on disk and out of reach, `late bill` billed the listed attempt too.

**Cause.** A backfill searches [old volumes](../new-time.md) only by the event's own time, and the list has the old one.

**Fix.** Events of the late list are looked up in every volume. They go to the leaders by a method of their own, so other backfills keep their speed. A forgotten resend has a later time than the listed one, so the event then gets `may_have_counted`.

**Cost.** One look-up for each listed event and volume, at 3 to 88 µs. So a page now starts at 1,000 events, doubles up to 10,000 while pages are quick, and halves when one is slow.

**Other ways.** Sweeping for all backfills would make the recovery from an outage a hundred times slower on a busy cluster. Leaving every event listed that is older than `remembered_since` would bill nothing there.

**Test.** `LongMemoryTest.withNoMemoryToSpareItIsFoundOnDiskWhateverItsTimeEvenAfterEveryDiskWasReplaced`, since [every path now searches all identities](R1-resend-with-a-new-time.md).
