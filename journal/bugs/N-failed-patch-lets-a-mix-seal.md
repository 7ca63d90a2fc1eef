# A candidate's failed patch let a mix of the base's builds seal

**Found by** a tester of guards, a model.

**How it showed.** A window had copies of the base's rows. The base got `patch --recompute` while the candidate's own `patch --recompute` was loading. That build failed, and the window sealed 11, where the builds give 2 or 20.

**Cause.** The base's patch left the window to the candidate's hold. The failure released that hold, and the window sealed before the leader began a new repair.

**Fix.** The base's `patch --recompute` is refused while that build loads. After the failure, it holds the windows in its own entry.
Reading found one more way: a failed patch of the candidate to the base's code made control forget the copies for good. Now they count until an order replaces them.

**Rejected.** Beginning the repair in the entry that refuses the build. That entry does not say which windows have sealed, so the replay would have no start.

**A plain patch too.** The same tester read that a plain `patch` of the base had this race, and on a real cluster it sealed 11. It now follows the same rule.

**Cost.** That refusal, which lasts until the candidate's build has loaded or failed.

**Test.** `RecomputeRulesTest.aBaseWithCopiedRowsIsNotPatchedWhileTheCandidatesOwnRecomputeMayYetBeGivenUp`.
