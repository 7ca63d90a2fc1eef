# The fixes of clocks and identities

A model read part of the change, and ran nothing. The changed tests are as strict.

## Leads

1. `TimeWitness.moveTo` adopts news more than `ASTRAY_MS` behind the witness. Try small steps back that add up to more, with a failover.
2. `Timekeepers.read` drops members after 60 s of silence. Two fast clocks among three survivors of five could then move log time.
3. With two nodes up, `reachedBy` takes the slower. If that has rebooted with a slow clock, log time may lag after a failover. A gaining leader may move it.
4. `Admission` renews identities under `RESENDS_ONLY`, with no check of room.
5. Duplicates beyond `max-future`, in a closed cluster, at cluster version 1 or from an archive are not renewed, so an unchanged file may bill them.
6. A mixed run on a full node gets `unknown`. Check that clients back off.
