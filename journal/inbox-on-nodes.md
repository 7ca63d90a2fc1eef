# Stored acks on real nodes

The protocol is in [inbox.md](inbox.md). This is how a node hosts it, in `server.inbox`.

## Decisions

- **Floors travel in the view.** Whichever node hands out a timeline puts the floors ahead of it, so no log can get a tick without the hold that goes with it. Only control's leader gives a node its own inboxes.
- **Releases have a call of their own,** twice a second. In the heartbeat they would go once a tick, just after it, when the last second's events are still on their way.
- **Control's balancers never see an inbox.** Its replicas are left out of heartbeats. Whoever wins its election hands the lead to the owner.
- **An entry in doubt is answered `unknown`.** Sending those events straight to their homes would work, but a new event could then be called a `duplicate` of its own stored copy.
- **An inbox's log begins a new file every 30 s.** A trim deletes whole files, so at a low rate copies stayed until 16 MiB had come. At 1,000 events/s on three nodes, after two minutes each replica had one file, of 0.9 MB.
- **`load` resends a stored event unchanged.** Of two copies that differ either may win, and no total could be checked.

## What has run

All on one machine that was shared with other work, so none of it measures speed.

| Run | Result |
| --- | --- |
| `bench --acks stored --rate 10000`, through a guarded ramp | 1,104,670 events, every total exact |
| `bench --acks stored --rate 30000 --ramp step` | 2,208,085 events, every total exact. The same run with judged acks did not finish in the time allowed, so there is nothing to compare. |
| `backup --close` with three open inboxes | They signed off, and the file held every event |
| `chaos --acks stored --commands ramps`, with seven kinds of fault | Every promise kept, with 25,716 stored attempts |
| `chaos --acks stored --seed 2 --rate 600 --for 20s`, with every fault | No wrong total or verdict in 374,746 events. A task threw on a node whose disk was full. Its message was lost with the disk, but the node founded an inbox just after it had room again, and founding did not expect a full disk. It does now. |
| The same again | No wrong total or verdict in 416,151 events. One window turned final 18 s late during `client_cut`, which breaks the promise of progress. No log was held: all 48 tenants were accepted at the current log time meanwhile. The record shows the cause: `chaos` had deployed a job that turned slow on purpose 12 s into that fault. |
| The same once more, after `chaos` had stopped [blaming faults for its own slow job](bugs/chaos-blamed-a-cut-for-a-slow-job.md) | Every promise kept, in 337,798 events |
| `chaos --acks stored --seed 3 --nodes 3 --upgrade-from` 0.6, with every fault | Every promise kept. Only the seconds after `upgrade finalize` can have stored acks: 5,782 events. |
| `chaos --acks stored --lose-cluster` | Every invoice exact, with 2,872 stored acks |
