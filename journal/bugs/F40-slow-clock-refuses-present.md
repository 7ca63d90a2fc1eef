# After an outage, one slow clock had present events refused as too early

**Found by** the tester who checked a record of clients' requests, and the tester of clients, both models.

**How it showed.** A log got its leader before control did. That leader's clock was an hour slow, and it gave present events the final verdict `too_early`.

**Cause.** Its guess at real time was the later of its own clock and its last tick. After a restart that tick was from before the outage.

**Fix.** `RealTimeBound` goes by the node's witness, which carries the cluster's time across a restart of the process. After a reboot there is none, and every early
event gets `unknown` until control has told the node the time. While clocks have jumped forward, the bound follows them, whatever this node's own says.

**Test.** `RealTimeBoundTest.afterAnOutageASlowClockDoesNotMakeThePresentLookEarly`.
