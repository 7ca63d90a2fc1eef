# A node that was cut off honoured a revoked token

**Found by** a reviewer of the known limits, a model.

**How it showed.** A node that missed a revocation answered the token with 200 until it was back, though it knew that it was out of touch.

**Cause.** It doubted only tokens that it did not know.

**Fix.** `TokenCheck` trusts the node's copy for 30 s after its last tick, and not at all after a start. Every token then gets 503, on both ports, so clients go to another node.

**Cost.** While control has had no leader for 30 s, no events are taken and no sealed windows are read, even if their own groups are up.

**What is left.** `/v1/status`, `/metrics` and `declare-current` still take any token that the node knows. Operators need them in an outage, and a node alone cannot tell an outage from being cut off, nor their token from a revoked one. The first try refused `declare-current` too, and `GivenUpEntriesTest` found that a cluster then never came back from two lost disks.

**Test.** `TokenCheckTest` and `CutOffTokenTest`.
