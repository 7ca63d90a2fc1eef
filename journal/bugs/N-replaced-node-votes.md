# A replaced node that still ran voted and acknowledged

Found by the second tester of the core, a model.

**How it showed.** A node was frozen or cut off, and a new machine took its name at another address. In a later fault the old process got its seat back. 297 accepted events sealed as 0 in one run, and 400 as 313 in another.

**Cause.** Only a start closed the gate. Both processes had the same replica ids, and votes and entries did not say which of them spoke.

**Fix.** [A fence](../rejoin-gate.md#a-replaced-process-that-still-runs): each vote, entry and reply names its sender's incarnation, and peers refuse all but the latest, which they store.

**Wrong turns.** Ending the old process was weighed and dropped: a service manager starts it again, and a frozen one acts before it can learn anything. Keeping incarnations only in memory loses entries once both peers reboot, which the simulation shows. At first peers noted an incarnation only from the roster's address. The tester of the fixes, a model, showed that two reboots and one new address then kept control down.

**Cost.** 16 bytes on each call between replicas and 8 on its reply. One synced file for each group when a peer starts without proof. A node at a new address passes its gates up to 2 s later.

**Test.** `ReplacedProcessTest`, and `GateSimulationTest` with its negative seeds.
