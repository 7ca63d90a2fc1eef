# What twelve machines hold, with stored acks

## The questions

These were written before any machine was started. On one machine the nodes share cores and a disk, and the network costs nothing.

1. What rate does each of 12 two-core machines hold through a guarded ramp, with stored acks, mixed tenants, a capped memory of identities full, one machine stopped for 200 ms of each second, and an ack p99 under 250 ms?
   A rate is held only if windows also stay prompt and the inboxes do not grow. The guess is 150,000 events/s, where the cores run out.
2. Where does a machine's time go at that rate, and what does removing the largest part gain?
3. What do judged acks hold by the same method, in this build and in 0.6?

Two more need the main job's own size, since deliveries pass through relays only above 46 nodes:

4. Do stored acks work through the grid, with TLS? A few minutes answer that.
5. Does the main job hold whole with stored acks, through the faults of 0.6's run, and where does its time go?
