# Two ways past the checks of levels in a restored cluster

**Found by** a tester of release 0.5, a model, who did what each refusal suggested, with one slip.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A cluster with the stock job was reopened, patched to define the level, and restored. After `confirm-levels`, a machine that still ran billed 0, as sealed. | `restore` asked only what `v1` defines now. A patch of an open cluster defines a level from its own second, so every key had ended before that. | `status` gives the first version's `added_levels`, and `restore` refuses those without `--end-levels`. |
| After a move, a backfilled stop was `adjusted`, and the span still billed 20 for 5. | The old cluster had since renamed the level, so the backfill waited for a hand-over. That went to a version with the old name but another key. Control compares only its own cluster's builds. | Restatements and hand-overs compare the build with those of the earlier clusters that ran in the span. Nor does a patch with such a level end the wait. |

**What nearly failed.** A build that is kept for a restatement binds its levels' names. Had the refusal come only after that, the right version could never have been deployed.

**Tests.** `AddedLevelsTest`, `RestatedLevelsTest` and `AbsentOwnersTest`. The command's refusal was checked on real processes only.
