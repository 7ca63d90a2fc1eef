# The first election, and a leader that holds its group up

## The problem

[A check](check-of-promises.md) found three delays over their limits. A kill at a log's split stopped acks for 3.3 s, over three terms. A lossy link to one node made a window 6.7 s late. An empty
or old disk took 23 to 52 s to be current.

## The first election

A new group waited for Ratis's timer, and then for a head start of 1.5 s, which may have belonged to the dead node. Its winner stepped aside if a follower had loaded first.

Now a replica that has heard no leader uses the reports that it already asks for at each tick. If nobody has a leader, the first in the usual order stands at once. The group's favourite is part
of that order, in place of the head start. A first leader gets a second to load before it gives way.

Two of three founders were started up to 1.2 s apart, each with a load of 50 to 650 ms, 24 times in one process on a busy machine:

| | From the second founding to a commit: median, worst | Runs with a second election |
| --- | --- | --- |
| Before | 1,262 ms, 2,066 | 5 |
| Standing at once | 806, 2,569 | 2 |
| And a candidate from the timer yields by the same order | 716, 1,604 | 0 |

"Stand only when loaded" was the first idea, and was dropped on paper. All replicas would have to load at once, where a start on one core should load only what it leads. The kill at a split was not repeated on separate machines.

On two busy cores, a test then saw a first leader deposed just after Ratis's own timer had elected it. By reading, a replica that had voted for it, and not yet heard from it, stood
in the next term. A replica now lets one tick pass in a new term before it stands. That was not reproduced.

## A slow link

Heartbeats still arrive over a link with 15% loss and 250 ms of delay, so nobody stands. In one trace control moved the node's two leaders after 8 and 15 s.

A node now blames its link when no follower has answered within 150 ms for six ticks, while calls to itself take under 40 ms. The second half tells a link from a lack of CPU, where a handover
can do more harm than good. Only a leader that once had quick answers hands over, so a cluster whose links are all slow changes leaders at most once. Nor does a leader hand over to a follower that is late while the other is not.
`StallTest` has these cases, with delay and no loss. Loss without delay is not noticed.

On nine one-core machines at 400,000 events/s, one run each, the lossy node now handed over after about 3 s. The latest window was 1.7 s late, where it had been 9.4. **Acks still stopped for 3.8 s**, against a limit of 3.

## After all lose power

On those machines acks stopped for 121 s. Every group had a leader within about 20 s, but 31 more elections followed. Cold nodes under a backlog missed the one-second timer, and each new leader replayed again.

A replica that votes before it has known a leader, and that has a log, knows that its group has restarted. For its first 90 s it takes only 4 s of silence for a loss, as follower and as leader. A closed connection still counts
at once, and a single restart changes nothing. The price is that a freeze in that time costs over 4 s.

**Its gain is not measured.** `StallTest` shows that a stall of 2.5 s causes no election. Three one-core nodes on one machine, all killed at 130,000 events/s, had no storm with it or without it. Acks resumed about 10 s after
the start, and the backlog was gone after 35 to 37 s. The nine machines were not run again.

## An empty disk

| Wiped and started again under load | Log | Current after | Ack p99 before; worst 2 s meanwhile |
| --- | --- | --- | --- |
| 8 shared cores, 400,000 events/s | 1.6 GB | 14 s | 73; 288 ms |
| One core a node, TLS, 170,000 events/s | 1.1 GB | 24 s | 130; 156 ms |

The receiver sets the pace, at about 160 and 60 MB/s, so **30 s holds only up to about 4 GB of retained log, or 1.5 on one core.** More would take [a snapshot at the bookmark](restart.md#options), with the
archive copied afterwards. On nine loaded one-core machines, two of four logs were still behind after 130 s, with about 1 GB each, and acks stalled for 6 to 9 s. Their source was saturated. That miss stands.

Two cures showed no gain here, and were not kept:

| Option | Without | With |
| --- | --- | --- |
| [Reading the next request ahead](log-cost/read-ahead.patch): current after | 13.8 s | 14.3 s |
| [Pausing the copy while live entries are slow](log-cost/give-way.patch), one core a node at 400,000 events/s: current after | 31.5 s | 32.8 s |
| The same with both sources on one core: ack p99 under 1 s again, after the start | 36 s | about 37 s |

Bytes are cheaper over loopback than between those machines, so the pause may yet help there. The check of the archive now waits until the node has loaded, and loading no longer
begins because a busy follower has missed its leader for 1.5 s. Neither was measured alone.

## The anteroom, measured again

An elected leader held events until it could judge them, so that senders would not pause. With `bench --rate 400000 --ramp none --kill`, in alternate runs, the longest gap in acks was 262 and 243 ms with
it, and 236 and 164 without. Senders now pause for 80 ms at most when a log has no leader. It was removed.
