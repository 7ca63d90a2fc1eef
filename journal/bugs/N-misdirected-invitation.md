# A node took replicas that were meant for another, and could not start again

**Found by** the second tester of the operator's tools, a model.

**How it showed.** A new node's name resolved to an old node's address. The old node took its replicas, and at its next start exited: they belonged to another.

**Cause.** Only a start checked whose replica it was.

**Fix.** An invitation for another name is refused. Control then [passes the new node over](N-unreachable-newcomer-stops-repairs.md).

**Test.** `MoveTest.aNodeTakesNoReplicaThatIsMeantForAnother`.
