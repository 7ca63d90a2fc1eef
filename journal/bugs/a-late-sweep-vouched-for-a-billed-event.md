# A late sweep vouched for an event that had been billed

**Symptom.** A listed late event counted twice. A copy of it was backfilled with an earlier time, the list did not hear of that, and the copy was forgotten before the next sweep.
On real nodes a backfill strikes the listing at once, so it also takes a node that dies between the two steps, and a sender that does not try again.

**Cause.** The leader asked for a voucher only if the event's time was among the forgotten ones. On a log that takes nothing but old backfills, those stay before the listed time.
The sweep was told "never counted", and moved the list's proof past the copy. The event then stayed billable for good.

**Fix.** A copy comes after the listing, and the listing over `lateness` after the listed time. So the sweep and `late bill` need a voucher as soon as the log has forgotten anything that it *accepted* that late
(`Vouchers.neededForListedThroughS`). The log or the archive then finds the copy, or the list says "perhaps". On a log with live events, the two bounds are nearly the same, so it costs nothing.

**Not chosen.** Dating each backfill's identity with the present would be one line. But an import of history in order of time, into an idle cluster, would be refused once it had run for one `--remember`.

**Still open.** A sender's own backfill is judged as in 0.6: with a new time, after `--remember`, and on a log that has forgotten no later time, it is a new event.
The test met that on one of four logs after a widening. Live events for every log made it pass, which hid the fault, so the case without them is kept as `norIsItAfterAWideningOfIdleLogs`, and expected to fail.
That case, and one that passed, at first depended on which logs twelve random events reached. The idle cases now have no live event at all, and the others enough for every log.

**Test.** `OldLateEventsTest.aCopyWithAnEarlierTimeThatNobodyWatchedIsNotBilledAgain` in the simulator. The seeds' rule no longer lets the list vouch past a copy with an earlier time.
