# One incomplete or expired minute hid the restored windows after it

**Found by** a tester of restores, a model.

**How it showed.** `export --allow-incomplete` gave 0 of 100 restored events: with three window sizes once the smallest had expired, after two restores within one large window,
and after a stuck candidate had owned its first small one.

**Cause.** An incomplete window was divided only if its first smallest window was restored and kept.

**Fix.** The node looks at every window of the next size, and so on down. It divides if one of them was sealed by an earlier cluster than [the one that made the large window](N-second-restore-forgets-corrections.md).

**Cost.** A read with `incomplete=true` asks the ledger once more for each incomplete large window.

**Test.** `PartlyRestoredTest`.
