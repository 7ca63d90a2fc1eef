# A level whose stop no build saw billed for ever

**Found by** a tester of release 0.5, a model, with a version that narrowed a level's `where`.

**Cause.** One event starts a key and another stops it, perhaps under another build. But a level was known only by its name, so any build with that name counted as one that would see the stop.

| The stop was missed because | Now |
| --- | --- |
| It had just a key and a 0, and not `where`'s field | It ends the key. |
| The machine had left the tier that `where` names | It ends on leaving, with `"otherwise": "end"`. |
| A version or a patch changed `type`, `key`, `value` or `where`. Widening is no safer, since a rollback narrows. | Those are the level's sources. Control refuses a build whose sources differ from those of a build that is deployed, has owned a bucket or has restated. |
| A backup went into a cluster with another definition | The restore is refused. |
| A job in a jar returned early | `levels()` gives each level's types. The job fails on an event of such a type that sets no level, in `JobTester` too. |

One check at loading covers ramps, rollbacks, recomputes and restatements, since they only choose among loaded builds. A `where` that ends the others hides no stop, so it is no part of the sources, and a ramp may change it.

## Options

| Option | Why not |
| --- | --- |
| An event that `where` passes over always sets 0 | With `{"resource": "cpu"}`, each report of a machine's memory would end its CPUs. It also costs a row for each such event. |
| Tell the two uses apart | Meters for CPU and memory look just like meters for a gold and a silver tier. |
| Refuse a level's `where` until it says `otherwise` | This was built first. But `where` is promised to limit any meter to its events, so the bare form keeps that meaning. |
| End all keys where the definition changes | The machines that still match would go unbilled, with only a warning. A new name has the same effect, but the operator chooses it. |
| Let the guard forbid a missing stop even under `--expect-diff` | It sees no `ramp set` or patch, and no stop that comes after the ramp. |

**What is left.** Under the default, a machine that changes to a tier outside `where` keeps its last level, and a stop that names the new tier is passed over too.
Nothing verifies what a jar says of its key's fields, or what it takes for a stop. A slip in a definition that has owned a bucket costs the meter its name.

**Found beside it.** An archive's `v1` gets a new build id in the new cluster. No epoch named that id's levels, so restating with it would have ended them all.

**Tests.** `MetersTest`, `LevelSourcesTest`, `JobTesterTest`, `RestoreRulesTest` and the server's `RestoreTest`.
