# Log time from clocks that may be wrong

**Problem.** Log time closes and seals windows and never goes back. One jump forward by a wrong clock would seal windows
early and refuse good events until real time caught up. It must withstand one wrong clock while another node is down,
which in a cluster of three leaves two clocks and no majority.

`log-time/model.py` gives each rule's error in seconds, with one clock 90 s fast or slow, and an outage of an hour.

| Rule | One down, one wrong | After the outage: one down | After the outage: one down, one wrong |
| --- | --- | --- | --- |
| The leader's clock | -90 to +90 | 0 | -90 to +90 |
| Median, the later of two | 0 to +90 | 0 | 0 to +90 |
| Median, the earlier of two | -90 to 0 | 0 | -90 to 0 |
| Median of three, else run on by the monotonic clock | 0 | -3600 | -3600 |
| The time so far breaks a tie | 0 | 0 | -90 to 0 |

**Choice.** The last. The design began with the fourth rule, which leaves a cluster an hour behind when two good clocks
agree. With two clocks, real time is one end of the span between them, so keeping the running time inside that span can
only bring it nearer. That is just the median of three with the running time as the third vote, and needs no threshold.
Its remaining error is on the safe side: late log time delays windows, and loses nothing.

**Details that matter.**

- A follower sets its running time by each tick that it applies, so a new leader has a third vote at once.
- A clock is read when a heartbeat is sent and compared when it arrives. Delay, or a paused node, makes it look slow and
  never fast.
- Before the first tick there is no running time, so founding waits for three clocks, or two within a second.

## Clocks that jump together

**Problem.** A median survives one wrong clock, but machines share a time server. At 563aaad, three clocks set a year ahead
and put right left log time a year ahead for good. The 2 s windows expired, and `up` still said ready.

| Option (reasoned, not built, but for the last) | Why not |
| --- | --- |
| Cap each step | An outage is a large step too, and a cap only makes the damage slower. |
| The leader's monotonic clock | Lost at each election or restart, and `System.nanoTime` stops in a suspension. |
| Each node removes the jumps from its own clock | A clock that is wrong at boot and then corrected would stay wrong. |
| The leader hands out its time, and nodes keep that | Heartbeats that are held up make the vote look early. All nodes would keep that, and the right clocks would then look like a jump. |
| **Each node keeps log time less its uptime, on disk, with the boot's id** | Chosen. It sets this by its own clock when that agrees with the leader, which no delay can falsify. Other news moves it only forward. |

The first version checked the median against these witnesses. The simulator failed it in at least 11 of 1,000 seeds: a jump
reaches the leader one heartbeat at a time, so for a moment one jumped clock and one that is 700 ms fast outvote the right
one. Now each clock is checked, and only those that have not jumped vote.

It also found, in 1 of 3,000 seeds, that a leader may lead before it has applied its log. It then saw log time 0, took the
cluster for a new one, and believed a clock that was a year ahead. I first blamed the fault generator and changed that, which
only moved the failure to another seed. A leader now sees a barrier of its own applied before it makes a first tick.

Of 200 seeds, 73 catch a planted build that follows clocks which agree, and 4 one that crosses any gap after all machines have restarted.

Left out: an allowance for drift while a node is down. At 500 ppm it would let a 90 s jump pass after two days.

**Backups from after a jump.** The old cluster's era is cut at the new one's founding. A window that the jump sealed too soon
cannot stay sealed, since the new cluster accepts events for it. Seeding it with the old rows would count a resent event
twice, because identities are not in a backup. So it is left out, answers 410, and is named by `restore`.
