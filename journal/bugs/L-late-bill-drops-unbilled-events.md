# Billing a full late list dropped unbilled events

**How it showed.** A list of 510 MiB held 412,600 events, and had dropped none. `late bill` billed 311,338 and exited 3. The others were gone.

**Cause.** Each billed event appends a settlement to the list, and those took room. The oldest files went, but billing goes by key and not by age.

**Fix.** Settlements take no room. A file's name says how many bytes of them came before it, so only those that are still held are left out of the sum.
Leaving out all that the list ever had, as for adopted events, would let it grow for ever.

**Cost.** A list passes its 512 MiB by the settlements that it holds.

**Left.** `dropped` also counts events that were billed before their file went. So once a cluster has had 512 MiB of late events, `late bill` needs `--give-up` though nothing was lost.
Subtracting the settlements would hide real losses, since a retry can append one twice.

**Test.** `ReplicaListsTest.billingAFullListDropsNothingAndGivesItNoRoomForGood`.
