# A group waited for entries that only a full disk had

**Found by** a model that read the project's records.

**How it showed.** After a reboot, nobody led until there was room on the one disk that held the last entries.

**Cause.** Only a leader handed entries on, and a log that is closed for lack of room cannot lead.

**Fix.** The others [read them from its files](../piecing-a-log-together.md).

A disk that filled between the two pledges of a vote-out also kept the member out, since it could store no answer. Now a replica misses nobody until it has stored its refusal of the next pledge, which deleting a file puts in force.

**Cost.** The group goes on after 5 s.

**Test.** `VoteOutTest.anOldDiskGetsTheEntriesThatOnlyAPeerOnAFullDiskHas`, which used to assert the wait, and `aDiskThatFillsBetweenTheTwoPledgesKeepsNobodyOut`.
