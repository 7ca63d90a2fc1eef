# A resend that beat the restore counted twice

**Found by** a model, when [identities began to move](../identities-in-a-move.md). It was a known issue of the README.

**How it showed.** In a planned move, a sender that had switched early resent an event with a new time. The new cluster did not have the old identities yet, so the invoice had 10 for 5.

**Cause.** A cluster that awaited a restore took events at once, so that a standby could serve during a disaster. It cannot know which of the two it will be.

| Option | Why not, or why |
| --- | --- |
| `--nothing-lost` refuses once events were accepted | Those events are acknowledged, so the operator could neither go on nor found again. |
| The restore finds the doubles and takes them out | A log has only fingerprints under its own key, so it would replay its events, and no aggregate but a sum can be taken back. |
| Each node asks the ledger whether the restore is done | After every restart, ingest would wait for the ledger. |
| **The first epoch is closed** | [Closing](../planned-move.md) already reaches every log in order, and senders already keep what gets `unknown`. |

**Fix.** `restore` opens the cluster: at its end if the file has identities, or else with the first window that the cluster has taken. Its command, `OpenRestored`, opens only a cluster that has never been open, so running it again does not undo
a later `backup --close`. It waits until the logs have the epoch, since a script sends next. `reopen` opens a standby at once. A charter of 0.4 founds an open cluster as it did, or its replay would differ.

**Cost.** In a disaster, senders wait for the start of `restore`, or for `reopen`. They lose little: [windows before that start are incomplete anyway](W8-standby-calls-lost-windows-empty.md). A restored cluster has one more epoch.

**Test.** `MovedIdentitiesTest`. The simulator opens half of its standbys early.
