# Voting a dead member out

## The problem

A rebooted replica waited at [the gate](rejoin-gate.md) for both peers. So with one machine dead, a reboot of a second stopped their groups until an operator came. On three nodes
that lasted as long as the outage, since there is nowhere to rebuild. By arithmetic, 1,000 machines that each reboot monthly would meet it in 84% of a zone's outages of two hours.

## What any solution must give up

Let A be out, and let B return with an empty disk. B and C must go on, on C's word. They cannot tell that from a second story: C was cut off, A came back and committed entries with B, and then A fell
silent and B lost its disk. So in the second story A and B must not have committed. **A member that is out cannot stand in for one of the other two,** unless that one has heard of its return.

| Faults | Before | Now |
| --- | --- | --- |
| A is dead for 15 s, and B reboots, with any disk | waits for A, or an operator | goes on |
| A is away for 15 s, B fails, and A returns after a reboot | waits for B, or an operator | the same |
| The same, but A had only been cut off, frozen or killed | goes on | **waits for B, or an operator** |

The third row loses nothing, and ends when B returns with any disk, when an empty machine takes B's name, or with `declare-current`. Reboots beside a dead machine are routine, and that row needs two
unplanned faults that overlap. Two ways round it were turned down. Letting A stand in after a timeout makes the second story lose accepted events, and a lease on C's word rests on clocks. Control could arbitrate, but
only for groups that do not share its machines, and so never on three nodes.

## Options

| | Verdict |
| --- | --- |
| Remove A from Raft's configuration | A trial passed seven cases, but A deleted its data when it returned. Also, by reasoning: a new Ratis leader skips to the end of a change, and from BC to ABC that lets A and B commit before C knows. And no operator could let A stand in. |
| Control as a witness of A's last heartbeat | Not exact, since A can acknowledge an entry after it. |
| B and C agree to shun A, and the configuration stays | Chosen. To Raft, A is only cut off, so Raft's safety is untouched. A keeps its id and its disk, and moves and control's placement need no change. |

The agreement is not in the log, since it must end without a leader too, and must not pass through snapshots. Each side keeps one small file, and reads the other's in its reports. A healthy group asks nothing.

| Stage | It shuns A | Reached when |
| --- | --- | --- |
| Pledged | yes | both have missed A for 8 s. If only one has, nothing happens. |
| Vouching | yes | the partner has pledged, and this disk holds the partner's log and term of that moment. The partner's gate now needs only this report. |
| Agreed | yes | the partner vouches too. This lets both reboot together, one with an empty disk. |
| Withdrawn | yes | A answers, or the partner has withdrawn. |
| Ended | no | the partner has withdrawn too, or a move has removed A or the partner. |

A replica that has lost its disk takes up its pledge again before its gate opens. Agreements are numbered, so that an old disk cannot bring one back.

A is taken back as soon as it answers, and not once it has caught up. A log that is behind wins no election and adds no copy, so waiting would gain nothing, and would stretch the third row from about a second to the whole catch-up.

## What the tests found

- **The gate's simulation passed 40,000 seeds, which proved little.** With the shunning taken out altogether, it lost no entry in 10,000. Its storm is so rough that traced seeds committed five entries or fewer, and a loss here takes three
  working majorities in a row. A second schedule moves one cut from member to member, often just after a step, and its voters catch up quickly. An invariant on the pledge itself shows a mistake sooner still.
- **A deadlock,** in 3 of 4,000 seeds. A replica proved its disk but had forgotten its term, and so kept its incarnation to itself. Its peers took no step on such a report, and nobody could raise its term. A proven replica now names its incarnation.
- **A lost entry,** in 1 of 60,000 seeds of the second schedule. A process was replaced while it vouched, and ran on. Much later its partner got an old disk, reached only that process, and believed it. A process that has heard of its successor now says so in its reports.
- **A needless wait,** in 1 of the next 60,000. A pledge that nobody had heard of was lost with its disk, and its number was used again. When a copy of that disk came back, the partner took it for a withdrawal. The one that was vouched for now wins.
- **`chaos` found a group that was not out after 15 s.** Its leader had just started, and so excused 4 s of silence before the count began. The count now starts after a second, on followers too, with or without a leader.

| Rule left out | Seeds that lose an entry or elect two leaders, of 1,000 | Seeds that break the pledge, of 2,000 |
| --- | --- | --- |
| Shunning | 7 | 1,875 |
| Holding the partner's log before vouching | 9 | not run |
| Waiting for the partner before taking A back | 0 | 800 |
| Checking the file against the boot's record | 0 | 23 |

With all rules, 60,000 seeds of the second schedule and 20,000 of the simulation of moves broke nothing.

## Not covered

Suppose that B is replaced while A is out, and the old B runs on without ever hearing of that. If C then loses its disk, and reaches only the old B, it believes it. That is two old disks at once, and neither can tell it from the case that must go on.

A [full disk](bugs/BK57-entries-only-on-a-full-disk.md) keeps nobody out.
