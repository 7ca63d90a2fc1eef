# A backfill changed no level that its window's owner had since lost

**Found by** reading the fix for [a retired owner](levels-of-a-retired-owner.md).

**How it showed.** `v2` defined a level and owned some windows. Then `patch v2 --like v1` or `rollback --recompute` took the level from it. A start and a stop that were backfilled into
a sealed window of `v2` were `adjusted`, and billed nothing for 8. The guess was that this needed `retire`. It did not: all four combinations failed on a real cluster.

**Cause.** Reads take a window's levels from the build that its owner had then, and backfills ran the build that it has now.

**Fix.** Control keeps an owner's build when its successor lacks one of its levels. That build computes just those levels, and only for windows in which reads take them as defined.
Both now ask `DefinedLevels`. After a restore from a file, such a backfill waits by name, as a retired owner's does.

**Beside it.** A patch could drop a level straight after `rollback`, while its version still owned the open hour. By the fold's rules, that ends every key there for good, even if the base defines the level.
It is now refused until the version's windows have sealed.

**Not chosen.** Refusing every such patch is less code, but a recompute must be able to give a version the base's code.

**Cost.** The jar stays for good. A build that was rolled back for failing can hold up a backfill into its sealed windows, until `restate` names another.

**What failed.** Seed 12: the replaced build's version went on owning windows, so the span for a hand-over had no end. It now ends with the large window of the version's last patch.

**Tests.** `BackfillerTest.aLevelThatAPatchTookFromItsOwnerIsBackfilledInTheWindowsBeforeThat`, `EndingLevelsTest` and `AbsentOwnersTest`.
