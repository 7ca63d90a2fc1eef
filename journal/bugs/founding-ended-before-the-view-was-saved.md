# A founding that was cut short could hang for good

**Found by** a model that killed founders within a second of their founding, and wiped one. It showed in one of 29 rounds, and in none of 44 after the fix.

**How it showed.** All three nodes ran, none opened its HTTP port, and no group had a leader. No event had been accepted.

**Cause.** A founder marked its founding as over, and saved its copy of the view afterwards, on another thread. Killed in between, it had replicas but would tell nobody of the cluster.
The wiped founder makes its replicas only once it has heard of the cluster, and the others' gates waited for those.

**Fix.** The view is saved before the founding counts as over.

**Test.** `ControlPlaneTest.aFoundingIsNotOverUntilTheFounderCanTellOthersOfTheClusterAfterARestart`.
