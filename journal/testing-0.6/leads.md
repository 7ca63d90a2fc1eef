# Leads from making the fixes

All come from models' reading, and none was run.

| Area | Lead |
| --- | --- |
| Replication | `Refiller` and `StrangerVotes.answerAtTheGate` are in no simulation. A stale member and an old copy of a second disk are two witnesses, until they reach the real group. `charter.json.found` outlives a founding by `touch`. `events` and `audit` do not know of entries that were given up. |
| Restores | A build that is caught after a restore marks none of the lost cluster's sealed windows. No archive has `JobVersion.replaced`, renewed identities, or the tolerance that backfills have used. Less parking room may stall a restore. Two waiting backfills with one id count once. |
| Moves and S3 | `status` has no line for an unconfirmed restore. A cold `cluster` object stops archiving. The Apache client has not run behind a proxy. The chart's values for an archive were rendered, but have no test. A jumped restore leaves gaps in adjustments' positions: try the sink and a second backup. |
| Backfills | Once a row's backfills together pass the tolerance, their order decides which the base bills. `TotalsSoFar` stops at 8 MiB of distinct members. A guard's base that retires takes the guard from later backfills. |
| Levels | A backfilled start from before a patch's span bills nothing, in silence. Two resizes at one time are not named. The Java client's `Usage` lacks `as_of` and `ambiguous_keys`. |
| Reads | `/v1/backup/*`, `/v1/ledger` and `/v1/trail` take no turn. Turns are counts, not shares of the heap. |
