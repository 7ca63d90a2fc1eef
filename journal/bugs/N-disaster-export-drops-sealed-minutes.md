# After a disaster, the invoice left out minutes that the backup had

**Found by** a tester of clients and connectors, a model.

**How it showed.** A backup was taken in the middle of a large window. After the restore, a span exported 0 where a part of it exported 2,000.

**Cause.** A period is read from the largest windows that fit. An incomplete one holds only what the new cluster accepted, though smaller windows in it were sealed and restored.

**Fix.** `export` and `usage` read an incomplete window from the next smaller size. If those have expired, [they refuse](N-expiry-shrinks-disaster-invoice.md).

**A first try** divided every incomplete window. A tester of the fix, a model, showed that a recompute of the new cluster's first hour then missed the invoice, since its minutes had sealed with the bad build. So only a window that begins with a restored one is divided.

That missed [a recompute of such a window](N-recompute-of-partly-restored-window.md), and [restored windows other than the first](N-first-minute-hides-restored-windows.md).

**Test.** `PeriodUsageTest.anIncompleteHourIsReadFromItsMinutesAndRefusedOnceThoseHaveExpired`.
