# A plain patch soon after a restore repriced old events

**Found by** a tester of the fixes, a model.

**How it showed.** A plain patch fell into an open large window, and the cluster was lost. Another came as soon as `restore` had returned. The window sealed at 9,900 for 1,500, and no invoice waited.

**Cause.** Any patch ended the turns of the [replaced builds](BK29-restore-reprices-patched-windows.md), and `restore` returns before they are over.

**Fix.** Until then a plain patch is refused. `patch --recompute` still frees a turn that is stuck.

**Cost.** The first plain patch after such a restore needs an answer from the ledger.

**Test.** `OpenTurnsTest`.
