# The console showed wrong values of events, and unsealed usage unmarked

**Found by** a tester of release 0.5, a model.

**How it showed.** The list of events had a blank for 1,200 and 5 for 34, and stopped at 100. Today's usage had no mark, and no word of lost corrections. From and To refused the page's own times.

**Cause.** The column showed `data.value`, whatever the meter bills.

**Fix.** The list shows all of an event's data, has a next page, takes the page's times, and tries a pasted name without its spaces. Usage says when it is unsealed, lacks corrections or has ambiguous keys. The windows and their chart say that they lack levels and backfills.

**Still open.** "This month" is refused where it takes over 50,000 windows. A thousandfold difference reads "by up to 99.9%", which is of the larger side. Amounts of 38 digits are clipped at 390 px.

**Test.** Two cases in `system-tests/js/console-ramps.js`, in Chromium.
