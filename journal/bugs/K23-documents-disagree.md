# The documents contradicted each other

**Found by** a model that listed every promise in them.

Each was checked against the code, and the stronger promise kept where the product can keep it.

| They disagreed on | What is true, and now said |
| --- | --- |
| Whether a resend is always safe | With its time unchanged. With a new time, see [K1](K1-resend-counts-twice.md). |
| Whether exit 1 means that nothing changed | Yes, but `send` has counted the events that it does not list, and a watch or a check exits 1 on a bad result. |
| What `up` waits for | Every replica, as the stronger text had it. Over 33 nodes need more than 100 ports. |
| Whom `deploy` waits for | Every live node that is at work, or most after 40 s. Waiting for all would let one sick node keep a fix out. |
| What a full disk answers | 429, and so `unknown`. |
| Whether a restart needs a peer's word | Not within one boot. |
| Whether every cluster splits | Only while it has fewer logs than partitions, which one from 0.2.0 has not. |
| Whether a refused event is in no total | That attempt is in none. |
| When a recompute is refused | Unless the log has the events, or a guard has the present base's rows, which give the same result. `waive` abandons one only on the operator's word. |
| Whether the guard's repair patches the candidate | It does, unless the operator has since patched it or ramped it again. |

**Test.** None. The commands in the manual are run by the system tests, but its sentences were only read.
