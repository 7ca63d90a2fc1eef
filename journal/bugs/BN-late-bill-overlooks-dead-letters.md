# `late bill` exited 0 though a full list had turned events away

**Found by** a tester of the fix for [a full late list](BK1-full-late-list-drops-events.md), a model.

**How it showed.** Of 39,000 late events, the first filled the list, and the Kafka source made dead letters of the rest. `late bill` billed 9,000 and exited 0, `dropped` was 0, and `status` had no warning.
Before that fix it exited 3. `backup --close` goes by the same count.

**Cause.** An event that got `unknown` for lack of room left no trace, since its sender was to send it again. But the Kafka source and the Java client give it up at once.

**Fix.** `dropped` counts it. `late bill` then exits 3, and says to have senders backfill.

To have the source wait would stall the other tenants of its partition. To have each sender report what it gives up would need a new call, which no deployed one makes.

**Cost.** The count is of attempts, and never falls. So after a full list, `late bill` needs `--give-up` even if every sender sent again, as in 0.5.

**Test.** `FullLateListTest.eachEventThatFindsNoRoomCountsAsDroppedSinceItsSenderMayGiveItUp`.
