# A part of a large backfill was planned with the events before it

**Found by** `--lose-cluster` seed 184 on commit 35e8469d, which waited over 120 s for 231 backfills to become adjustments. Release 0.6 has it too.

**How it showed.** Each step took one event, though three were ready, and each event was run by four builds. A step of that one event had 94 accounts.

**Cause.** `BlockReader.only(from, until)` left its position at the block's first event. `nextStretch` ignores that, and so every computation was right. But `next` first stepped through the events before `from`, and only the plan reads a range that way.
So it asked the builds of all those events' windows, filled the step with their empty tables, and recorded empty blocks for their buckets. If a job failed on a single event, it could hold back an earlier event's bucket instead. No total was wrong.

**Wrong guess.** I first blamed the model's stalling workers, as [before](resent-backfills-are-slow.md), and was about to let more portions run ahead.

**Fix.** The reader begins at `from`.

**Test.** `EventBlockTest.aReaderOfSomeEventsStepsThroughNoOthers`.
