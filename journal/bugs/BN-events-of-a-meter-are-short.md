# `events --meter` listed a part of a meter's events

**Found by** a tester of the clients, a model.

**How it showed.** Of events worth 111, the tenant's own token got 1, and an operator 11 after a patch had changed the meter's types. Both exited 0.

**Cause.** The fix for [the empty list](B82-events-of-an-invoice-meter.md) read the present builds from `status`, which shows a tenant's token none.

**Fix.** Control remembers the types that a patch takes from a meter, from cluster version 2 on. The node names all of them in `other_types`, for any token. Patches before the upgrade or a restore are not known.

**Test.** `MeterEventsTest`.
