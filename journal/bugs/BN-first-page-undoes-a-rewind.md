# Open: a sink that is paused in its first page undoes a rewind

**Found by** a tester of later fixes, a model.

**How it showed.** `--window` was narrowed and set back during the pause. `period_totals` then gave 0 for 1,000.

**Cause.** `Schema.advance` asks for a position at or after the page's start, and both a first page and a rewind have 0.

**Fix.** None yet, and none was tried. The lead is to count the rewinds in `feed`.

**Test.** Only the script `later-fixes-2/sink_on_first_page_undoes_rewind.py`.
