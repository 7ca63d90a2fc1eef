# Spreading the largest tenants further

**Problem.** Under one Zipf distribution the largest tenant sends 7 to 9% of all events, and [four ways](tenant-spread.md) cannot carry that in a large cluster. The aim is that no log carries over 1.7 times the mean.
It is met up to 200 logs, and missed beyond. [The model](wider-spread/model.py) was arithmetic: the fullest log over the mean, as the median of nine draws of the tenants' buckets.

| Logs, and the ledger's shards | Four ways | Hot buckets widened | The same, within their shard | Each of four meters on its own logs | Hot buckets halved at each split |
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
| Ask the old log, until `--remember` has passed | Chosen, since it covers every case. The old log keeps a look-up for each such event, and acks take a round trip more, for a day. |

## What was built

- **A bucket has a width,** a power of two that only grows. The id's hash puts an event in one of that many neighbouring logs of its shard, for each way. The table travels in epochs, and keeps every width that a bucket has had.
- **Control widens by itself.** With six logs or more, it reads the ledger's traffic every 10 s. If a log has over 1.6 times the mean and 50,000 events/s, it halves the largest slice of the fullest log until that has 1.35 times.
- **A leader asks each log that had the event under an earlier width,** in one call for the runs of 5 ms. That log answers only once it has applied the widening, and is asked again for half a second until then. Its identities of those events are final then, so the answer needs no quorum.
- **Without an answer, the event is unknown.** While a log is silent, only one run at a time waits for it, so other tenants lose at most a second.
- **The questions end by themselves,** once an answer says that all from before the widening is forgotten. A new leader asks once more. Control could have ended them by the clock, but `--remember` changes, and an outage does not count.
- An answer says how far the log has forgotten, for `may_have_counted`, and under which earlier clusters' keys it holds identities.
- **Senders learn the table from the leader that turns a run away.** An event in the wrong log used to be invalid. Now that a sender can be ahead of a leader, it is sorted again.
- **Whoever looks for a tenant's events asks its first logs for the width:** the wait for backfills before an invoice, and the listing. No other log takes such an event before one of those has applied the widening.
- A planned move gives the new cluster the same widths first. Otherwise a bucket's first logs would have to hold the identities of all its others.

## What it gains

The real policy, on nine draws of the buckets, as in `WidenerTest`. [Real machines](real-network.md) agreed: 1.86 became 1.35 at 12 logs.

| Logs, shards | Fullest over mean, before | After | Buckets widened |
| --- | --- | --- | --- |
| 12 or 48, 1 | 1.8 to 2.2 | 1.2 to 1.4 | 2 to 6 |
| 192, 1 | 4.2 to 4.9 | 1.3 to 1.4 | 9 to 18 |
| 240, 12 (the default) | 5.0 to 6.0 | **1.7 to 2.2** | 5 to 12 |
| 480, 24 (the default) | 9.5 to 11 | **2.5 to 3.3** | 4 to 14 |
| 960, 48 (the default) | 18 to 22 | **4.5 to 5.3** | 4 to 11 |
| 960, 8 | 18 to 22 | 1.6 to 2.1 | 31 to 51 |
| 960, 4 | 18 to 22 | 1.4 to 1.8 | 39 to 72 |

Fewer shards would meet the aim, but one group of one-core machines [made windows late at 200 logs](ledger-shards.md), so the default stays. The cure is a log that commits to several shards.
At 960 logs and 4 shards, one choice took up to 0.5 s of control's thread on a busy machine.

## What it costs

- Until `--remember` has passed, a run with a moved event waits a round trip and 5 ms more, and the former logs make the look-ups that they made before. At 960 logs that is still 350,000 a second for each of four.
  Their followers could share that, if they loaded their identities.
- While a former log has no leader, the moved events are unknown too.
- Once any bucket is wide, every leader hashes each event's tenant once more.
- Widths never shrink, so one burst of some minutes widens a bucket for good.

## Tests

Half of the simulator's seeds that can, widen buckets every 3 to 20 s, among resends, backfills, splits and faults. It catches each of eight removed safeguards, the rarest first at seed 348.
It carries no identities through a move, so `WideLookupTest` and `WiderSpreadTest` have those cases.
`chaos` has a shard for each log, so its own cluster never widens. On four nodes with 12 logs and 23 wide buckets, it kept every promise through two kills and a freeze.
