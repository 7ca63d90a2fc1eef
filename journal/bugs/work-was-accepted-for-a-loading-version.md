# A restatement with a version that was still loading was accepted, and failed later

**Found by** `--lose-cluster` seeds 133, 231, 647 and 1179, four of 1,210, on the day that restating became long work. No release has it.

**Cause.** Control refuses to keep the build of such a version, and a restatement asks for that only as it takes effect. The call had been answered with 202 by then. No total changed.

**Fix.** A node that sees the version as loading asks control to keep the build before it accepts the work.

| Not chosen | Why |
| --- | --- |
| The node refuses by itself | It may not have heard yet that the version has loaded, so a `restate` straight after `deploy` could fail. |
| Always keep the build first | A kept build binds its levels' names, so that [comes after all that can refuse](BK69-refused-restate-binds-levels.md). |
| Let the simulator allow this cause of a failure | The operator would still learn of it late. |

**Test.** `RestatingTooSoonTest`.
