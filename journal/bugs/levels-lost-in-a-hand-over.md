# Restatements and hand-overs that lost levels

**Found by** models: the first two by testing release 0.5, and the third by reading.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After `restate --later-backfills`, a backfilled stop was `adjusted`, and the window still billed 60 for 15. | The version did not define the level, so it made no row. | It is refused. |
| `POST /v1/restate` answered "0 adjustments", and had ended every running level. | Only the command warned. It compared the version with all others, not with the span, and then went on. | It is refused, dry runs too, unless `--end-levels` is given. |
| After a restore, a hand-over changed an incomplete window's sum from 3 to 3,000, and left its level as it was. | The head passed for a restatement, so the period was read from the smaller windows, which had another owner. | A hand-over no longer counts there. |

Both refusals ask `LevelHistory.lackedBy`, which goes by the same speakers as a read. So patches, recomputes, earlier clusters and one tenant's restatement all count, and a rerun that has nothing left to end passes.

**Wrong guess.** The third was reported against `nextPartlyKeptS`, for reading too few small windows. The levels were right, and the sums had moved.

**Not chosen.** `--end-levels` for a hand-over. It would end nothing, and only drop the stops. A span whose owners had different levels needs a version with all of them.

**Tests.** `RestatedLevelsTest`, each of whose cases failed before. The simulator's operator now hands over to any version, and meets the refusal in 15 of 300 seeds. None of those has been seen to fail without it, so only the test guards it.
