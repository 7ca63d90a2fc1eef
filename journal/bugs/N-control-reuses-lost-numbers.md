# After control's lost entries were given up, a confirmed step was ignored

**Found by** a tester of the core, a model.

**How it showed.** All three logs of control lost a step to v2, and `declare-current` gave it up. `status` said that v1 had everything, and confirmed a step to 0%. Windows went on to v2.

**Cause.** Control used revisions and epoch numbers again that the nodes, the logs and the ledger already held, and they pass over a number that they have.

**Fix.** A leader that hears of a later revision or epoch than its own makes no more decisions. It keeps time and repairs groups, refuses every command, and marks `status` as degraded. Windows seal as was last decided, and a backup moves them to a new cluster.
If control has lost only ticks, it goes on as before.

**An idea that was dropped** was to take the lost decisions from the nodes. They store no epochs, nor the trail or the jars.

**Cost.** Such a cluster has to be replaced. A deposed leader sees the same sign, so the alarm waits until a majority has confirmed the leader. A decision that is made before the first node has called, which takes some 100 ms, is not held back.

**Test.** `LostDecisionsTest`. On a real cluster the step got 409, an event was billed by v2 as last confirmed, and a backup held it.
