# `caught_up` was true while most groups had two replicas in one zone

**Found by** a model that took a zone away and brought it back.

**How it showed.** For some seconds after the zone's return, `status` called the cluster caught up. A script that then took down the next zone would have stopped most groups.

**Cause.** `caught_up` counted only moves that had begun, and a node gets none for its first 5 s.

**Fix.** It is also false while a group has two replicas in one zone, and a node in another zone is up, has room and may take one. Those are the balancer's
own conditions, less the wait, so it cannot stay false for a move that will never come. With too few zones, nothing changes.

**Test.** `MembershipTest.aClusterWhoseZoneHasReturnedCatchesUpOnlyOnceItsReplicasAreApartAgain`.
