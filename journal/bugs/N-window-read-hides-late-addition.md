# A read of one window had no mark for a job's late addition

**Found by** a tester, a model.

**How it showed.** `usage` and `export` refused a window that may lack additions. `GET /v1/windows/SIZE/START` called it final and sealed.

**Cause.** Only the reads with adjustments asked the ledger for flaws. `export` had the opposite fault: it compared spans by itself and ignored their sizes, so it refused a recomputed hour for its minutes.

**Fix.** The ledger looks the window up among the flaws in the read itself. The reply is then that of any incomplete window: `incomplete`, with `settled` in place of `sealed`. `export` now asks the ledger about just the windows that it reads.

**Not chosen.** 410, as `usage` answers. The sink must still copy the rows, since the restatement that puts them right is a difference from them.

**Cost.** A sealed reply can turn incomplete, and back once it is restated. Its rows never change.

**Test.** `LateAdditionInvoicesTest`.
