# `restate` changed bills outside its span

**Found by** a tester of release 0.5, a model.

**How it showed.** A large window was restated with v2, and then for acme with v3. Restating its first small window with v2 was widened to all of it, and took acme from 300 back to 200.

**Cause.** A span is widened where the same build has restated the rest. That test missed single tenants' heads, and took a hand-over for a restatement.

**Fix.** `RestateBounds.speakers` gives every tenant's newest head, and each must be that build's own computation. `isRecomputedBy` let a hand-over hide another build's restatement too, and now does not.

**Test.** `RestateBoundsTest.aSpanIsNotWidenedOverATenantsOwnRestatementOrAHandOver`.
