# `restate --tenant` ended a restatement of all tenants

**Found by** a model.

**How it showed.** By reading. The manual says that it holds up nobody else.

**Cause.** The later of two overlapping requests won, whatever their reach.

**Fix.** It is refused while the other is under way. Taking one tenant out of the other's draft would need a head with a hole in it. From cluster version 2 the ledger itself refuses it, and also `--abandon` and `--later-backfills` with `--tenant`, which a tester had seen end the other.

**Test.** `RestateAccessTest.oneTenantsRestatementDoesNotEndThatOfAll` and `DraftsTest.noRequestForOneTenantEndsARestatementOfAll`.
