# Two changes of a level at one time billed the smaller in silence

**Found by** a reviewer of 0.6.0, a model.

**How it showed.** A machine was made with 2 vCPUs and resized to 8 within a second, and its sender's times had whole seconds. It billed 2 from then on, and nothing named it.

**Cause.** [The fix for a stop and a start](B65-restart-in-one-second.md) named a merged row only if its amount was 0. It also looked at each row's count alone, so a restatement, whose count is a difference, lost the name. And `export` and the sink, which make the invoices, showed no names at all.

**Fix.** A key is named whenever its events at one time, adjustments included, number more than one. That takes in equal amounts with different dimensions, where the choice of a region's price was as arbitrary. Replies of bare rows carry the names in the header `Ambiguous-Keys`, which an older command ignores, and `export` and the sink print them.

**Not chosen.** Each would spare the false alarm for two equal amounts, and neither helps a window that is stored already.

| Option | Why not |
| --- | --- |
| The amount as part of the row's key | A guard's tolerance and a restatement's replacement both pair rows by key, and would no longer find a level's changed amount. |
| A mark in the row, set when unequal amounts merge | Every replica and worker merges rows, so it needs a gate in the hottest loop, whose byte of flags is full. An audit of older windows would differ by the mark. |

**Cost.** A sender that reports one amount twice at one time is named too. No stored format changes: a checkpoint's steps always count one event, and are spelled as before.

**Test.** `LevelFoldTest.aRowIsNamedWhileItHoldsSeveralEvents`, `UnsureLevelsTest.aResizeAtTheTimeOfAStartBillsTheSmallerAndIsNamed` and `TiedLevelsTest`.
