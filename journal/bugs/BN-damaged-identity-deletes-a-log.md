# A damaged identity file cost a replica its whole log

**Found by** the model that fixed the other repairs, by reading.

**How it showed.** With one member behind, the small file `identity` was damaged on the other two. Each deleted its sound log, and the entries that only they held were gone.

**Cause.** A folder with no readable identity was taken for one with no replica, and a rebuild begins by emptying its folder.

**Fix.** A rebuild keeps a log that it finds, and only writes the identity again. The gate treats that as any old disk.

**Cost.** None.

**Test.** `RefillTest.theOnlyTwoCopiesLieBesideDamagedIdentities`.
