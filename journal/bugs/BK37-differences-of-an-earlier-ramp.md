# The console's card of differences included an earlier ramp

**Found by** a reader of the code, a model.

**How it showed.** Once a ramp had begun over 200 entries of the trail ago, the card showed the candidate's results from the ramp before.

**Cause.** The card looked for the ramp's start, and for patches, only in the page of the trail that was shown.

**Fix.** It reads the trail back past its oldest comparison, and keeps what it has read.

**Cost.** A few more calls, once.

**Test.** "nor does one that began over a page of the trail ago" in `system-tests/js/console-ramps.js`.
