# One wrong clock, or an unchanged file, must not change a count

## Log time

A machine's uptime can gain with its wall clock, so its witness can be ahead.

| Option | Why not |
| --- | --- |
| Set a witness back whenever it is ahead of control's news | One slow witness could then set the right ones back, and a machine that gains while control is down hears no news. |
| Take the median of each zone's median | Clusters without zones gain nothing. |
| **Step forward only to a time that most members have reached, by clock or witness** | Chosen. It bounds every branch of the vote in one place, and changes no format. |

Being behind only makes senders try again, while being ahead seals windows for good. So the bound is on one side. Members that have been silent for a minute
no longer count, or a cluster that lost most of them would lag further with each failover.

## Duplicates with a later time

| Option | Why not |
| --- | --- |
| Raise the forgotten time to that of the latest duplicate | One retry would make every late event `may_have_counted`, and a record that is still in time would count anyway. |
| Remember every duplicate anew | A rewound source would double the room, 17 bytes of disk for each event, at each rewind. |
| Store a fingerprint of identity and time | Every new event would need two look-ups. |
| **Renew only if the time is later than any in the holding file** | Chosen. |

A first guess was that a file's latest time is the same on all replicas. Replicas join small files differently, so the time of one that may have been joined is not used.

## Forgetting after a widening

Logs count served seconds apart, so their counts cannot be compared. Subtracting the new log's outages since the founding would hold identities for as long as all
past outages together. A starting point in memory would begin `--remember` again at each restart. So checkpoints keep the count at each widening, about 8 bytes each.
