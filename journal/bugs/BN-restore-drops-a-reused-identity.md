# A restore could call a counted event a duplicate

**Found by** reading, by the model that fixed [B7](B7-young-archive-lacks-identities.md). It was not shown on real nodes.

**How it showed.** An identity that was forgotten and then used again counts twice, by the rules. A restore brings somewhat more identities than the lost cluster still had, and dropped the second event in silence.

**Cause.** Archived events were looked up among those identities too.

**Fix.** They are looked up only under the new cluster's own key, which is what makes a restore safe to repeat. If both events lie in windows that are lived through again, the second is still dropped. That takes a `--remember` shorter than the unsealed time.

**Cost.** None.

**Test.** `AdmissionTest.anArchivedEventCountsOnceThoughItsClusterHadForgottenAnEarlierOneWithItsIdentity`.
