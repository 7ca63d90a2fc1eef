# Draining a leader before a handover

**Problem.** On 48 machines a handover slowed every sender for up to 1.6 s, though the election takes a fraction of that. The senders' counts showed why it
might: about 55 ms of one log's events ended in doubt each time. The leader had judged them, and stepped down before it could answer. A request has events
for every log, so nearly all requests of that moment failed. Each was then sent again whole, and every log had to confirm its duplicates.

| Option | Verdict |
| --- | --- |
| Answer the batch that was never appended as not taken | True, but it leaves the batch in flight, and an instruction arrives with the tick, just after a beat. |
| Have the gateway resend what is in doubt | A sender would be told `duplicate` of an event that it sent once. |
| Turn new runs away, answer the rest, and then hand over | Chosen. A gateway sends a run that was not taken to the next leader by itself. |

Only the last was built. The handover waits at most 250 ms, and the leader takes runs again if it fails. A leader that gives up for a slow disk or link does not wait.

**Measured** on one 8-core machine: three nodes at 200,000 events/s, in requests of 1,000, were drained in turn. One run each, both exact.

| | Handovers, of all groups | Events in doubt | Seconds with an ack p99 over 200 ms, of about 90 | Worst, ms |
| --- | --- | --- | --- | --- |
| Before | 28 | 33,342 | 13 | 339 |
| Draining | 28 | 0 | 4 | 313 |

A handover is still not free: the new leader's code may be cold, and its first look-ups slow. On 48 machines, loads that were driven into overload still left a few thousand events in doubt.

## Not waiting for beats

A trace of handovers between warm two-core nodes, at 200,000 events/s, shows where the time goes. A log takes no events for 25 to 40 ms:

| Step | ms |
| --- | --- |
| Draining | 0 to 7 |
| Ratis stops the follower, saves its term, and starts an election's threads | 4 to 16 |
| The vote | 3 to 6 |
| The new leader starts its threads, and commits its first entry | 11 to 19 |
| The log's barrier | 1 to 3 |

**The aim of 50 ms for a sender is missed.** Over 18 rounds of one to three handovers at once, the slowest request took about 90 ms longer than the slowest of the second before, and up to 139. Three rounds cost nothing.
That was with the changes below, except for the limit on the pause. There is no run without them to compare.

Two waits for a beat came on top, of up to 25 ms each on small machines, and are gone. A draining leader cuts its last entry at once. And for 120 ms after a log has turned events away, a router looks for its successor every 3 ms, and pauses for at most 10 ms between tries.
