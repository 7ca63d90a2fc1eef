# After a power cut, one new address keeps the whole cluster down

**Open.** No fix has been tried.

**Found by** the tester of replication, a model.

**How it showed.** All three machines lost power, and one came back with a new address. All ran, with whole disks, and no group had a leader after two minutes.

**Cause.** After a reboot a replica waits at its gate until both peers have answered. Peers are called at the roster's addresses, and only a leader of control can change the roster.

**A way to fix it.** A question at the gate already carries the asker's address. Peers could use it as a hint while the roster's address does not answer.

**Test.** `system-tests/known-issues/new_address_after_power_cut.py`, which is expected to fail.
