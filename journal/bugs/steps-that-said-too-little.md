# Two steps by hand that said too little

Found by a model that used ramps as a billing team would.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `restate` had caught a version keeping state. `ramp set` then gave it 100%, and every window stayed pending until `rollback --recompute`. | No node runs a caught build, but only a plan's guard looked at that. | A higher step is refused until a patch. A lower one is not. |
| `ramp set --at` ended every running level with no warning. | Only the reply of an immediate step had it. | Both have it. |

**Tests.** `LateUseTest` and `EndingLevelsTest`.
