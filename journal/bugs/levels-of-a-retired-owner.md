# A backfill into a retired owner's windows changed none of its levels

**Found by** a tester of release 0.5, a model.

**How it showed.** `v2` renamed a level, and `v1` was retired. Backfills into `v1`'s windows were `adjusted`, but a start and a stop billed 0 for 20, and a stop alone left 30 for 5.

**Cause.** The base computes a retired owner's backfills, while reads take a window's levels from its owner. Windows from a backup file had the same gap, with the new cluster's first version as the base.

**Fix.** `retire` keeps any build that defines a level, since a later base may lack it. At each step that build computes just the levels that the base lacks. An archive brings it back.
A file does not, so there the backfill waits, the invoice is refused, and `status` names `restate --later-backfills`. The same holds if the kept build fails.

**Not chosen.** Giving the kept build every meter is less code, but a version that was retired for wrong sums would bill them again.

**Cost.** The jar stays for good, and such a backfill runs two builds. After a move, a backfill waits even if it would have set no level.

At first only an owner's last build was asked, which missed [a level that a patch had taken from it](levels-patched-away.md).

**Tests.** `BackfillerTest.aRetiredOwnerComputesJustTheLevelsThatTodaysBaseLacks`, `EndingLevelsTest.aRetiredVersionsBuildIsKeptOnlyIfItDefinesLevels` and `AbsentOwnersTest`.
Seed 147 met the new wait after a restore, so the simulator's recovery now hands such windows over, as it does those of a failing restater.

**Seed 250** then showed that the span which `status` suggests could be refused, since it began inside another owner's large window. It now begins with that window.
The first answer widened the span in the simulator's operator, and a second reader pointed out that this hid the bug.
