# A client that asked for stored acks waited for a dead log

Found by the tester of stored acks, a model.

**How it showed.** Two nodes of one log were killed. HTTP senders had stored acks again within seconds, but a `send --acks stored` that was running waited 40 s, until the nodes were back.
One that began during the outage, with no inbox open, ran out of patience. The Kafka source uses the same client, and commits no offset past an event that waits.

**Cause.** An event that no inbox takes goes to its log. That happens whenever inboxes are opening: after an idle minute, and just after nodes have died. The client then resent it to that log alone, for `giveUpAfter`.
An HTTP sender gets `unknown`, and its resend is stored.

**Fix.** `Rescue` offers the inboxes what waits for a log that has answered nothing for 5 s, one chunk at a time. The log's queue keeps each chunk until it is stored.

**Not chosen.** Taking the chunks out of the log's queue would be simpler. But under overload, with full inboxes, events would go to and fro, and a slow log's answers would come for attempts that were given up.
Waiting for an inbox before going to the log would delay every client's first events, and not help once that wait ends.

**Test.** `RescueTest`. On real nodes: `java_down` in [the tester's rig](../testing-0.7/stored-acks.md).
