# Windows that sealed late were deleted as they sealed

Found by the tester of the operator's tools, a model.

**How it showed.** After a stuck job or an outage longer than the retention, a window went from pending to 410 within seconds.

**Cause.** Retention counted from when a window was due to seal.

**Fix.** `SealingTimes` notes each time that sealing moves on after a delay of over 5 s, and expiry counts from that. Other windows are kept 5 s longer instead. It holds at most 256 notes, and joining two only keeps windows longer. The rule is the leader's, so logged expiries replay as they did.

**Not chosen.** A time in each window's header. Empty windows have no header, and expiry is one mark for each size.

**A first try** joined the two notes that were closest in time. A tester, a model, showed that with even steps it always took the oldest, which so moved forward for ever, and nothing expired. It now weighs the whole span of the joined note. Where sealing always lags, windows are kept up to a tenth longer.

**Cost.** The ledger's snapshot has new formats, 3 and 4. Delays from before the upgrade's last snapshot are not known. While one version is stuck, other versions' newer windows count as unsealed too, and so are kept longer.

**Test.** `RestoreTest.aWindowThatSealsLateIsKeptForTheRetentionFromThen`, `SealingTimesTest`.
