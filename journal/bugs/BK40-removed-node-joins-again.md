# A removed node joined again when it was started

**Found by** a model that read the project's records.

**How it showed.** A machine that was removed, and later booted with its service enabled, was given replicas again.

**Cause.** Control seats any node whose heartbeat it does not know.

**Fix.** A data folder notes that it has had a seat. A node that has been away asks for the members before its first heartbeat, and stays out if that seat is gone. An empty folder may still take the name. This guards against a mistake, not against someone who has the charter.

**Cost.** One more call after a start. A folder that last ran 0.5 has no such note.

**Test.** `MembershipTest.totalsStayExactWhileNodesJoinDrainAndDie`.
