# The ledger stops while no copy can read a block that it needs

**Found by** a model that read the project's records.

**Open.** No fix was tried in 0.6.

[The first record](N-damaged-adjustments-end-nodes.md) has the case and its cause. A salvage begins only on a replica that can run on its damaged snapshot, so copies that are all damaged where a start reads do not mend each other.

**Test,** expected to fail: `LastCopyTest.snapshotsOnWhichNoMachineCanRunMendEachOther`, with a stand-in for the ledger.
