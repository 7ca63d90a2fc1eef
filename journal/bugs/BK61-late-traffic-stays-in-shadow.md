# With only late traffic, a guarded plan never left shadow

**Found by** a tester of release 0.5, a model.

**How it showed.** Each event came after its window had turned final, and the plan waited for rows to compare.

**Cause.** A shadow was compared only as of each window's close.

**Fix.** After six windows with no rows, of which some were amended since, control has the later ones computed and compared until they seal.

**Cost.** Such a shadow lasts `lateness` longer. It needs cluster version 2, a guard that is not waived, and an event that is under 40 small windows late.

**Test.** `LateShadowTest`.
