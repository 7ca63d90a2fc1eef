# Changing control's rules

This describes release 0.4. Since then [control logs results](control-logs-results.md), and it holds only for older entries.

Control's log is replayed, so a new refusal must not refuse what an old entry already did. Replicas take snapshots at different places,
and would then disagree.

So the log has one entry, `upgrade`, which a leader proposes before anything else if the state has seen none. Entries before it follow the rules of
release 0.3, and those after it today's. The same entry mends what the old rules left: a retired base, a plan with no guard, a patch with no fence.
A flag in each kind of entry was the other way. It gives those repairs no place, and each new kind must remember it.

Only entries that used to throw changed their meaning, since no replica ever got past them.

The ledger has no such entry. What it must do differently comes in new fields of a guard's terms and of an order, which old epochs lack.
Control's entries and snapshot are now format 2, and format 1 is still read. Release 0.3 cannot read an epoch with a fence.
