# A guard was forgotten before its last window sealed

**Found by** the simulator, in seed 3148.

**How it showed.** A guard had cleared its last window, which still waited for the base's own rows. The candidate was patched with `--recompute` to bill seven times as much, and the window sealed so.

**Cause.** The ledger forgot a guard once every version had passed its last window. But a hold keeps a shared window from sealing even then. With no guard, the window took the replayed rows, and nothing compared them.

**Fix.** While a recompute is under way, a guard stays until its windows have really sealed. The window then keeps the rows that were cleared. Holds that release 0.3 or earlier ordered keep the old rule, since logs are replayed.

**Cost.** None to speak of.

**Test.** `GuardUnderHoldTest` gives the ledger those entries. It first replayed the seed, but any change to what is simulated gives a seed another run.
