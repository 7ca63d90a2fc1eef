# Levels and members that no row spoke for

Found by a model that billed machines as a cloud provider would, against its own integral. Most come from one habit:
older code takes a window's rows for its whole bill, and a level bills without any.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A version that made one region free by `where` passed `--expect-diff cpu=-100%..0%`. That region's running machines then billed for ever. | It passed over their stops, and a missing row counted as 100% less. | Neither bounds nor a tolerance allow a change that one side lacks. |
| Restating one quiet window with an older version said "0 adjustments", also in a dry run, and ended every running level. | The report counts rows. | `restate` names the levels that its version lacks. |
| `restate --tenant` could not revive them: "no usage in this span". | The check for a misspelt name looked only at the span's rows. | In a cluster with levels it also looks at earlier windows. |
| A cluster was lost just after `rollback --recompute`. Restored from its archive, it billed machines whose stops no build saw. | The newest build computed the last windows again, but its levels held only from the patch on. | They hold from the first such window. |
| `period_totals` refused a distinct count for good, in one of four runs. A window had 6 of about 60 members. | The sink copied a backfill, the window sealed, and the sink asked only for the tenants that the schema knew by then. | It names tenants only if the schema has the sealed window. |

A bare `--expect-diff` still let a narrower `where` strand machines, until [such a build was refused](levels-that-never-end.md).

**Tests.** `DifferencesTest`, `RelivedControlTest` and `LevelsTest`.
