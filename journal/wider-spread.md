# Spreading the largest tenants further

**Problem.** Under one Zipf distribution the largest tenant sends 7 to 9% of all events, and [four ways](tenant-spread.md) cannot carry that in a large cluster. The aim is that no log carries over 1.7 times the mean.
**Nothing here is built.** [The model](wider-spread/model.py) is arithmetic: the fullest log over the mean, as the median of nine draws of the tenants' buckets.

| Logs, and the ledger's shards | Today | Hot buckets widened | The same, within their shard | Each of four meters on its own logs | Hot buckets halved at each split |
| --- | --- | --- | --- | --- | --- |
| 12, 1 | 2.0 | 1.2 | 1.2 | 1.3 | 1.3 |
| 48, 1 | 2.0 | 1.2 | 1.2 | 1.4 | 1.6 |
| 192, 1 | 4.3 | 1.3 | 1.3 | 2.0 | 1.6 |
| 960, 48 (the default) | 18.7 | 1.6 | **4.6** | 9.6 | |
| 960, 8 | 18.3 | 1.5 | 1.8 | 5.7 | |

## Two things that the first estimate left out

**A log commits to one shard.** So a tenant can use only the logs of its bucket's shard, which are 20 by default. At 960 logs the aim needs fewer than eight shards, or logs that commit to several.

**A fingerprint does not name its tenant.** A resend must meet its original for `--remember`, and the old log cannot pick out the identities that move.

| How a new log learns them | Verdict, by reasoning |
| --- | --- |
| Copy all of each old log's, as a planned move does | The fullest log then holds 5 times the mean at 48 logs, and 12 times at 192, for a day. Nodes would run out of room, and new events would get 429. |
| Widen only at a split, where both halves inherit everything | Free and exact, but it helps only a cluster that grows under its real traffic. |
| Place each meter apart, from the founding | No change ever, and no more rows. But it needs even meters, and every small tenant would touch four times as many logs, which undoes routing by tenant. |
| Ask the old log, until `--remember` has passed | The one that covers every case. The old log keeps a look-up for each such event, and acks take a round trip more, for a day. |

## What the last one needs

- The table of wide buckets travels in an epoch. Ways only double, so that an identity has one earlier log for each step. Control already has each bucket's traffic.
- A log refuses the events that have left it from that epoch on. It answers a question only once it has applied the epoch, since its set of those identities is final then.
- The answer carries how far the old log has forgotten, which decides `may_have_counted`. The question carries the fingerprints under a restored cluster's earlier keys too.
- The wait must not hold up the new log's other tenants. `IdentityLookup.Search` is the nearest hook, and is made for a local disk.
- A client learns of a split by one number in a verdict. It would have to fetch the table.
- `IdentityTransfer.heirs` and `BackfillBacklog.logsOf` assume the founding's ways, and so does the simulator's check of each event's log.
