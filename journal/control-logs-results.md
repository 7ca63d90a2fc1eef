# Control logs results

**The problem.** Control's log held requests, and every replica ran the rules on them, again at each replay. So a mended rule changed history, and replicas with different snapshots could disagree.
[The remedy of 0.4](changing-controls-rules.md) was an `upgrade` entry and a flag in the request for each changed rule. With releases running side by side, each such change would also have needed a cluster version.

**Now** the leader runs the rules on a copy of the state, and logs the difference, a `Decision`. `ControlState.replay` copies it in. The rules are the same ordinary code, which assigns to the state.

## The shape of a result

| Option | Why not, or why |
| --- | --- |
| A record for each kind of effect, as in Kafka's controller | Every rule would be rewritten to return records, and each new rule needs new kinds, so it needs a gate after all. |
| A JSON patch of the snapshot | A new field is carried for free, but an entry's meaning then depends on how the reading release serializes its state. |
| The whole state | Retired versions stay, and 32 with the largest settings would pass the 4 MiB of an entry, and control would stop for good. |
| **A typed difference** | The config and the roster with only the items that differ, and the new epochs, notes and answers. |

A typed difference can forget a field. So the leader replays each decision on a copy, and unless that equals the draft it logs the changes as failed. It first threw there, which would have stopped one leader after another.

With its copies and that check, a `deploy` takes the leader 27 µs and 775 bytes in a new cluster. With 960 nodes, 5,000 tokens and a full trail it takes 3.9 ms and 20 KB (medians of 200, on a busy machine).

Ticks and jar chunks are facts, and stay entries of their own. A tick used to drop unused jars, which is a rule, so the leader now proposes that.

## Deciding ahead of the log

An epoch takes effect at the first boundary after the last tick. A request found that out when it was applied. A decision fixes it earlier, while ticks are on their way.

| Option | Result |
| --- | --- |
| Decide on the committed state, and void the decision if a tick comes between | Once a commit takes over a second, a tick always does. A rollback would never land on a slow disk. |
| Hold ticks back meanwhile | Commands would delay every window. |
| Keep a second state with all that is in flight, as Kafka does | The log may lose an entry and apply the next, so each decision would have to name its parent, and the leader to unwind. |
| **One decision in flight, which lists the ticks ahead of it** | It is void unless exactly those ticks came, and no other decision. Changes that arrive meanwhile share the next one. |

Throughput is as before, since commands that were prepared at one revision already voided each other. A leader decides nothing until its barrier is applied: entries of 0.4 are not counted, because replicas
took their snapshots at different places, so the count alone cannot show that the leader has missed one.

Without the check of ticks, 25 of 100 simulator seeds fail with a window whose owner changed. The simulator does not catch the removal of the count (0 of 100), so `DecisionsTest` does.

## Logs of 0.1 to 0.4

They hold requests. At first those were replayed through today's rules, behind flags. Now [a frozen copy](conversion.md) replays them.

`OldLogsTest` guards that. Each release's own simulator wrote logs (1,000 seeds for 0.4, and 200 for each earlier one), of which 84 with 11,780 entries were kept because control said something new in them.
Each must give the state that its release reached, but for the wording of messages. They have no commands about tokens or nodes, which the simulator does not send.

How the old rules can leave:

| Option | Verdict |
| --- | --- |
| Have 0.4 take a snapshot before the upgrade | It has no such command, and a crashed node's tail would remain. |
| Load the old release's jars | An upgrade would need the old installation, and so would the tests. |
| Rewrite each old entry on disk as a decision | An entry's result follows from the log before it, so replicas would agree with no commit index known. But it rewrites Raft's files, and needs its own safety against a kill. |
| **A frozen copy of 0.4's control in the conversion module** | Old entries always come before new ones. A replica gives its old snapshot and old entries to the copy. At the first new entry it takes the copy's snapshot, as JSON, into today's state, and trims its log. Nothing is rewritten, so a kill needs no care. |
