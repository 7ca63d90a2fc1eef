# A query of PostgreSQL is right or fails

Thirteen bugs of the sink had three causes. It worked out by itself what is fit for an invoice. It showed rows before all that belongs
to them was stored. And it deleted rows that it expected to get again.

## Decisions

**The cluster's code decides what is fit.** `Obstacles` turns a history, its orders and flaws, and the waiting backfills into cells with a cause.
The standing and the sink both use it, so there is one formula for how far a level carries. The sink only writes the cells down.

| Option | Why not |
| --- | --- |
| Ask `/v1/invoice-standing` | A copy must answer for any period and tenant, with the cluster gone. |
| A new call that lists obstacles | Nodes of 0.5.0 lack it in a rolling upgrade. `/v1/backup` has all the facts already. |

`usage` still finds lost and expired windows as it reads them, and takes only its words from `Obstacles`. `EveryReaderTest` holds the readers together.

**What refuses is stored first, and what allows is stored last.** `Passes` has that order. Its last transaction moves `whole_before`, widens
`kept_from`, replaces `awaited` and ends the spans that were put right. One transaction for a whole pass would be simpler, but a first copy can take hours.

**A takeover deletes nothing.** It moves rows aside and rewinds marks. Later passes drop what has come back. Levels are compared as they are replaced,
since a restored cluster may not have sealed their windows yet.

My first plan compared levels after every takeover. That fails a planned move: the closed cluster seals empty windows with its levels running, and
the stops that senders held then differ from them. So levels are compared only if the schema may have something that the cluster lacks.

**A failover is a new connection.** The lead was to move each position only from the value that was read. That needs a proof for each of six kinds of
write. Checking the server's start time in every transaction needs none, because a standby has a prefix of the commits, as after a killed sink.

**SQL hashes tenants.** Flaws and waiting backfills name buckets. A table of known tenants would need a scan of `totals`, and could not
speak for a tenant whose rows are all missing. So `bucket_of` repeats the hash, which never changes, and a test compares the two on 1,200 names.

## What is left

- The view cannot see a query's bounds or tenant. It shows windows that are not wholly copied, and a listed span fails every tenant.
- Expiry and restatements have no common clock. A sink that hears of a restatement late also lists the windows that expired meanwhile.
- Equal rows count as having come back, though other events could give the same count and sum.

`PostgresRuleTest` queries all the time, through kills, failovers behind PgBouncer, changes of `--window`, expiry and a restore. `-Dseed` varies it.
