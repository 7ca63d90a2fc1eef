# A new node that its peers could not reach stopped all repairs

**Found by** the second tester of the operator's tools, a model.

**How it showed.** A node joined with an address at which it could not be called. It showed as up. When another node died, its groups still had two copies 90 s later, with no warning.

**Cause.** A move was given up only if the newcomer fell silent, and heartbeats go the other way. Every other move waited for that node too, since it was the emptiest.

**Fix.** A move whose newcomer has made no replica within 20 s is given up. That node is passed over for two minutes, or until it restarts, and `status` warns.

**Test.** `MembershipTest.aNewNodeThatNobodyCanCallHoldsUpNoRepair` in `core`. Its rig now reports the empty replica of a copy that is under way, as a node does.
