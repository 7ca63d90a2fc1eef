# How a refused event outlives the node that refused it

Release 0.5 [keeps them in the input logs](refusals-in-the-log.md) after all.

**Problem.** A late event was kept only by its partition's leader, so losing that disk lost the only record of usage that
could still be billed. Invalid events were only counted: a shipper that drops replies left nothing to look at.

All of the following is reasoned, not measured.

| Option | Why not, or why |
| --- | --- |
| Append refusals to the partition's log | A flood of rubbish would cost what accepted events cost, and hold the log for the size of the list. An event without a tenant has no partition. |
| A Raft group for refusals | One leader would take every node's refusals, and the list needs no order. |
| **Copy each batch to the next two members that answer** | Listing already asked every node and merged by identity, so copies need no new reader. |

A verdict waits for the first copy, for a second at most. A peer answers when the batch is in its memory, before its
write: that already outlives the sender, and a slow disk then delays nobody. Nothing makes copies again after a loss.

Late events and the others have a store each, so invalid events cannot push out those that can be billed. Only the node
that refused an event counts it as dropped, or the sum over nodes would be three times too high.

A time is 64 bits of nanoseconds, so one outside 1678 to 2262 is clamped. Go's zero time and milliseconds sent as seconds
both land there. Such an event is never accepted, so its writer adds the true time to `rest`, and the stored format is unchanged.

## Keeping three copies

One copy at the time of the refusal proved too little: replacing disks or nodes one at a time lost the list. Copies are now confirmed only once they
are synced, and lost ones are made again. This is reasoned too.

| Option | Why not, or why |
| --- | --- |
| Each node pushes all that it holds to its two successors | Copies of copies spread round the ring, until every node holds the whole cluster's list. |
| Place each refusal by a hash of its key | A batch would go to every node, not to two. |
| Fetch from the ring's neighbours only | If a node is removed and many are added after its name, the holders are no longer neighbours. |
| **Each refusal names its origin, and a node fetches its stretch of origins from all members** | It matches where the first copies go, so a fetch writes only what is missing. Only the node that lacks something knows when it is whole, and it can say so in its heartbeat. |

Keepers are the members that hold replicas and are not draining. So a dead node stops being one when its replicas are rebuilt, with no timer of its own.
A change of keepers alters the stretch of three nodes only. A start asks every member, as a listing does.
