# A restatement left an old level running from an expired window

**Found by** seed 8076 of the simulator.

**How it showed.** A cluster had levels from its founding, and a retention for its largest windows. A start was backfilled from before the founding. Restating a span around it with a build that bills elevenfold
succeeded, but later windows went on billing the old level.

**Cause.** Retention kept the largest windows from the first that can have rows. Earlier ones are empty, so they expired. But their adjustments still set levels, and a restatement passes over expired windows.

**Fix.** If levels are defined in the cluster's first window, none of the largest expires. That stores nothing more.

**Left.** Windows that expired before any build had levels stay expired, so restating them with such a build sets no level.

**Wrong guess.** A stale checkpoint. The trace had no adjustment for that window.

**Test.** `LevelHistoryTest.retentionKeepsTheHoursBeforeTheFoundingIfTheirBackfillsCanSetLevels`.
