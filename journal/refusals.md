# How a refused event outlives the node that refused it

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
