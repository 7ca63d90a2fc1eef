# Levels that might be wrong passed for sealed

**Found by** a tester of release 0.5, a model.

**How it showed.** A machine stopped after the last backup, and the cluster was lost. The restored one billed it in every later window, for good. `usage` said `"sealed": true` beside a note, `export` warned and
exited 0, and `period_totals` warned. `adjusted_totals`, a window's `levels`, the Java client and the console said nothing. An abandoned correction did the same.

**Cause.** A lost start has no known key, so nothing could have ended a refusal. The doubt was therefore kept apart from flaws, and each reader had to show it by itself.

**Fix.** `LevelDoubt` is now the one account of it. The ledger adds it to a span's flaws, which every reader already refuses, and the sink lists it in `missed`. `restore` and `status` name the way on:
send the affected keys again, and run `confirm-levels TIME`. The ledger stores that with the flaws that it knew then, and backups carry it. A later flaw or loss is a new doubt.

| Way to end the doubt | Why not |
| --- | --- |
| None | Every invoice would need `--allow-incomplete` for good, which would hide the next flaw. |
| A new name for the meter | It needs no new state, but changes every later invoice's lines. |
| Key by key, at its next event | That finds lost stops, but no lost start. |
| Ending each level that was not sent again | The operator would need no list of stops, but would have to send all that runs. One forgotten sender would silently bill nothing. |

**The same kind.** `restore` only warned when the new cluster's job lacked the backup's levels, and then ended them. It now needs `--end-levels`.

**Cost.** The confirmation is the operator's word, as `--nothing-lost` is. Until it is given, sums wait with the levels, and in PostgreSQL all tenants do, since `missed` names none.
A level with `expires` is right again by itself, but the ledger does not know that. The span from the loss to the confirmation stays incomplete.

**Tests.** `LevelsInDoubtTest` and `LevelDoubtTest`, and `RestoredLevelsTest` on real processes with PostgreSQL. The simulator now checks the levels of every invoice that passed for complete, whatever came before it.
