# The ledger stopped while no copy could read a block that it needed (half open)

**Found by** a model that read the project's records.

[The first record](N-damaged-adjustments-end-nodes.md) has the case and its cause.

**Fix.** [Parity](BK46-damaged-segment-stops-a-log.md) mends one bad page in each MiB, and one mended copy mends all three.

**Open** for worse damage in all copies. A salvage begins only on a replica that can run. To begin it anyway would not help: adjustments change, and no two replicas' snapshots are of the same entry, so a peer's cannot stand in.

**Test,** expected to fail: `LastCopyTest.snapshotsOnWhichNoMachineCanRunMendEachOther`, with a stand-in for the ledger.
