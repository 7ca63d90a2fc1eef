# A refusal that could not be billed hid its corrected resend

**Found by** a tester of release 0.5, a model.

**How it showed.** Events with an unset time were `too_late`, and so were their resends with the right time. `late bill` billed 0 of 20. The same followed if the first time had fallen behind `certain_since` meanwhile.

**Cause.** `Refusal.supersedes` went by the verdicts at the time of refusal. Both were plain `too_late`, so the first won.

**Fix.** The log's leader chooses when it lists: the first refusal that a backfill would take now, by its time and by what the log has forgotten. Where the two refusals lie in different logs, after a split or a widening, only an unset time is passed over, since a page does not say what its log has forgotten.

**Test.** `RefusalsTest.ofTwoRefusalsTheFirstThatCanStillBeBilledIsListed`.
