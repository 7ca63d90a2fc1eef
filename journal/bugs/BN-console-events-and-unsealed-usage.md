# The console showed wrong values of events, and unsealed usage unmarked

**Found by** a tester of release 0.5, a model.

**How it showed.** The list of events had a blank for 1,200 and 5 for 34, and stopped at 100. Today's usage had no mark, and no word of lost corrections. From and To refused the page's own times.

**Cause.** The column showed `data.value`, whatever the meter bills.

**Fix.** The list shows all of an event's data, has a next page, takes the page's times, and tries a pasted name without its spaces. Usage says when it is unsealed, lacks corrections or has ambiguous keys. The windows and their chart say that they lack levels and backfills.

"This month" was refused where it took over 50,000 windows, and now comes in parts. A thousandfold difference read "by up to 99.9%", which was of the larger side, so the reason now has both sums. An amount that is wider than a phone wraps, where it was clipped.

**Test.** Five cases in `system-tests/js/console-ramps.js`, in Chromium.
