# A new field of `status` hung an upgrade

**How it showed.** In `chaos --upgrade-from`, while a node of 0.7 led control, every node of 0.6 gave a degraded status with `caught_up` false. A rolling upgrade that asked an old node would wait for ever. It was never released.

**Cause.** `nodes[].warming_up` was new, and always sent. Clients pass over fields that they do not know, and I took a status for a reply to clients. But it first travels from control's leader to the node that was asked, which reads it exactly.

**Fix.** The field is left out unless it is true, and is never true before cluster version 3. `caught_up` still waits for a cold node during an upgrade. **Test.** `PlannedWorkTest`.
