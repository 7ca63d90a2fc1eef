# A period might lose the restatement of an incomplete window's parts

**Found by** a model, by reading.

**How it would show.** Once the restated parts of a recomputed incomplete window expire, a period would read the large window, which lacks the restatement.

**Not a bug of 0.5.0.** Retention spares those parts, and a period is refused with 410 if they are gone.

**Left.** A recompute that comes after such a restatement does not reach the parts that had sealed, as it reaches no sealed window. `restate` takes those.

**Test.** `PartlyRestoredTest.aRecomputedWindowNeverStandsInForRestatedPartsThatHaveExpired`.
