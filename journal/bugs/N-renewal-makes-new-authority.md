# `certs --renew` in the wrong folder made a new authority

**Found by** a tester of the operator's tools, a model.

**How it showed.** It exited 0, and a running node took the files up. Open connections hid that, until a peer restarted and never caught up.

**Cause.** Issuing made an authority wherever there was none, and a node checked its files only against each other.

**Fix.** `--renew` is refused where there is no authority. A running node keeps its files if the new ones share no authority's key with them. At first it compared whole certificates, and a tester of the fix, a model, showed that this refused an authority that was issued again with its key.

**Test.** `RenewalTest`.
