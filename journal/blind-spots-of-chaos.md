# What `chaos` could not see

Twelve testers, all models, found 97 bugs in a release that passed `chaos`. Five gaps had let them by.

| Gap | Now |
| --- | --- |
| No guarded plan reached its end, since only wrong candidates had a guard. | A `twin` bills as its base does, and the operator mostly lets its plan run out. |
| The lists of refused events were never read. | At the end, the late list must have each event that was too late, once. Neither list may have one that was not refused so. |
| Each backfill had a plain meter of its own. | Gauges are backfilled too, and every sealed `usage` reply's adjusted totals are checked for all five aggregates. |
| No node lacked descriptors. | The fault `no_descriptors` lowers a node's limit to 3 for some seconds. |
| A task could throw unseen. | Each node's `task_failures` is read every second. |

A twin was first tried only where a new version was due anyway. In 150 s none ran, since a ramp is nearly always under way then.

The adjustments of a gauge do not say which event made them. So at most one is backfilled for a tenant and window, and its version gives the scale.

Invalid events are still not sent. The fuzz tests of the decoder cover them.
