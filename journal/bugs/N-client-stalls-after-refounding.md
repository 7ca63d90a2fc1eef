# The Java client waited for logs that no longer existed

Found by the tester of clients and connectors, a model.

**How it showed.** A cluster grew from 3 to 6 logs, was lost, and was founded again from its charter. A running Kafka source committed nothing more,
and a window sealed with 85 of 200 events.

**Cause.** The router's number of logs only grew.

**Fix.** While a log has no leader, the client fetches a layout every second. Once three in a row have fewer logs, of which one is led while none of
the missing ones is, the router sorts the waiting events again. No format changed: a wrong guess is safe, since a log that has split turns such events away.
An event that repeats an identity still waits for the first in its new log.

**Cost.** Such a client goes on fetching a layout every second.

**Test.** `RefoundingTest`.
