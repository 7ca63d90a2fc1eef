# Control was led from a node where nobody looked for it

Found by the tester of stored acks, a model. The fault has nothing to do with them, and by reading, 0.6 has it too.

**How it showed.** A cluster grew from three nodes to six, and one node was killed and started again 12 s later. From then on `status` called all six down, no window turned final, and commands were refused.
Log time went on. Nothing was lost, but it had not healed after three minutes.

**Cause.** The node died while control was being moved to it. After 10 s of silence the roster gave the move up, but Ratis still waited for the newcomer, and finished when that came back. The old leader was the one to leave, and handed over to the newcomer.
Nodes send heartbeats only to the roster's places of control, and none of those led. The roster is put right by what a group's leader says in its heartbeat. For any other group that works. For control, that heartbeat had nowhere to go.

**Fix.** A node that searches for control's leader also tries the members that its own replica of control knows. The leader thus hears from itself, and records the move. The other nodes learn of that from their peers, as they do after any absence.

**Test.** `ControlPlaneTest.controlsLeaderGetsAHeartbeatThoughTheMoveToItsNodeWasGivenUp`.
The stuck cluster's disks were also started with each build, and the same node won both elections. The old build stayed stuck, and the new one had every replica current at the first look, 28 s later.
Two tries to bring the race about on purpose, by draining control's leader, failed: a draining node gives up its lead before its replica.
