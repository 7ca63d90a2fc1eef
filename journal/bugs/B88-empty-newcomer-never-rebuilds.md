# A move's target that lost its disk never rebuilt the replica

**Found by** a tester of replication, a model.

**How it showed.** All machines lost power just after a replica had arrived, and its new node came back empty. The others waited for it at their gates for good.

**Cause.** A node rebuilt only what control had recorded on it, or what a leader sent it. Recording a move takes a leader.

**Fix.** It also asks about each group that is on its way to it, and each whose members ask it for a report. The group's own configuration still decides.

**Cost.** A few more questions during a move.

**Test.** `ControlPlaneTest.anEmptyNodeAsksForAGroupThatIsOnItsWayToIt` and the test after it, and `MoveTest.aWipedNewcomerNotesThatItsPeersAskForIt`.
