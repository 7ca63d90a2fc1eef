# `restate --tenant` ended a restatement of all tenants

**Found by** a model.

**How it showed.** By reading. The manual says that it holds up nobody else.

**Cause.** The later of two overlapping requests won, whatever their reach.

**Fix.** It is refused while the other is under way. Taking one tenant out of the other's draft would need a head with a hole in it. One that begins between the check and the ledger's step still ends the other, which then says so.

**Test.** `RestateAccessTest.oneTenantsRestatementDoesNotEndThatOfAll`.
