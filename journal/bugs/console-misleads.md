# The console misled an operator across ramps, on a phone and in an outage

Found by a model that used it in Chromium as an operator would. The one test of it had followed a single ramp with `--allow-diff`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An earlier ramp's result, red or green, passed for this one's, and the candidate was not named. | The card showed the newest comparison of any ramp. A guard's comparison is named after the base. | It asks for the candidate's comparisons, and keeps those from the ramp's first epoch on, which the trail gives. Columns are always base, then candidate. Empty windows are not "Identical". |
| Under `--expect-diff`, the card and `diff` left out the row that caused the rollback. | Both showed the newest window that differed, and allowed rows go on differing. | A window with a forbidden row wins: the first one if the ramp has ended. `diff` chooses within one plan, and says so if that is not the last. |
| A double click on Pause resumed. | Resume appeared in Pause's place. | Both keep their places. Ignoring second clicks would have missed a slow one. |
| Two equal alerts advised `waive` while a base only caught up. | The list was shown twice, and `HoldReport` had one text for stuck and behind. | One alert. Only a stuck base gets that advice, in `status` too. |
| The seventh version had the first one's colour. | A palette of six. | Hues step by the golden angle, with three lightnesses. |
| At 390 px, version 16 read as 1, and amounts broke between digits. | Up to 60 cells in any width, and `overflow-wrap: anywhere` in tables. | Only as many windows as fit their numbers. A row wraps between its cells. |
| Nothing said that events were not accepted. | | An alert counts the logs that lack a majority. |
| A quiet tenant looked like a typo. | Only six windows were read. | If those are empty, up to 200 of each size are searched, once. |
| Six differences, eight entries of the trail, no dates. | Fixed limits. | All that the ledger lists, a trail that loads older entries, and dates. |

**Cost.** A phone shows fewer windows. `diff` also reads the trail.

**Tests.** `ConsoleTest` (`console-ramps.js`), `DiffCommandTest` and `SealingWaitTest`.

**Wrong guess.** Dropping every comparison from before a patch of the candidate emptied the card just when it was wanted, since the guard
patches as it rolls back. Only an operator's patch counts. A real cluster showed this at once, and made-up replies would not have.

**Left.** The status does not give a ramp's first epoch, so the card and `diff` each work it out from the trail. If a ramp began over 200 entries
ago, the card can include the same candidate's earlier ramp until older entries are loaded.
