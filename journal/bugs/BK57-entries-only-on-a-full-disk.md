# A group waited for entries that only a full disk had

**Found by** a model that read the project's records.

**How it showed.** After a reboot, nobody led until there was room on the one disk that held the last entries.

**Cause.** Only a leader handed entries on, and a log that is closed for lack of room cannot lead.

**Fix.** The others [read them from its files](../piecing-a-log-together.md).

**Still open:** a disk that fills between the two pledges of a vote-out keeps the member out until it has room.

**Cost.** The group goes on after 5 s.

**Test.** `VoteOutTest.anOldDiskGetsTheEntriesThatOnlyAPeerOnAFullDiskHas`, which used to assert the wait.
