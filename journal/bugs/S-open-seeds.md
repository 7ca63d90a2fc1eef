# What seeds 1,001 to 20,000 found, and what is still open

Release 0.6 fixes the three bugs below. See the entries B61, BK52 and B62.

Nearly all of them ran once, on builds up to 5977fcdf. Nineteen failed, though the first 1,000 had passed for a day. Eighteen of those pass with the fixes in the other `S-` entries.
A change to `core` shifts what a seed does, and **the search has not been repeated since those fixes.** Expect it to find more. It takes about six core-hours.

| Seed at 5977fcdf | What happens | Cause, and a lead |
| --- | --- | --- |
| 18936 | **A level is missing from a restored cluster's windows.** No fix, and no test. | Just after a restore, the ledger has not yet heard which levels the first job has, but windows due before the founding read as sealed. A read then sees an owner with no levels, and ends them all. Later reads start from its checkpoints. |
| 10074, 14873 | They pass, after 8 minutes and more. | `LevelHistory.partlyKept` walks every window of an outage under a hold. |

From reading only: a backfill step that is planned before a patch drops a level, and computed after it, may lose that level's change.

At b8f8c78d, `mistakes.py --seeds 100` caught 91 of the 98 mistakes that it ran. Four were not run.
