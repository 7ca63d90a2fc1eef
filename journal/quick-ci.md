# A quicker CI

CI took 30 minutes on 32 cores, and runs at least twice for every change that lands. The target was 15, with no test dropped or weakened.

## Where the time went

All of 0.4.0's tests, run once with six system tests at a time, used 87 minutes of CPU: under three minutes of 32 cores. The 50 classes of system tests added up to
2,842 s, nearly all of it waiting for windows to seal and for nodes to start. So the cores were idle, and the cost was that lint, the README's tests, the long tests and the known
issues ran in turn, with four system tests at a time.

## Options

| Option | Outcome |
| --- | --- |
| The parts side by side, each in a copy of the checkout, and 12 system tests at a time | Chosen. On a machine that other work kept at a load of 45 to 50: known issues 166 s, lint 307 s, long tests of modules 309 s, long system tests 362 s, the README's command 702 s. |
| One Maven run with `-T` and all tags | 13 minutes without lint and known issues. A module's tests wait for those of the modules that it needs, so the system tests began in the fifth minute. It also would not run the README's command. |
| `-T0.125C` in `.mvn/maven.config`, to shorten the README's command | Maven 3.8.7 throws `IllegalArgumentException` on two cores, where that rounds to no thread. A fixed number would run the timing-sensitive Raft tests beside others on two cores. |
| A fake clock for system tests | Not tried. Their worth is that they run the real thing. |

The parts need copies because each cleans or rebuilds `target`. Maven 3.8 does not lock its local repository, so one quick test first fetches what they share. Parts that only
compute run under `nice`. The README's command is now the longest part, since it tests one module at a time.

With the rolling upgrade as a sixth part and many new tests, a whole run took 778 s on a machine that had little else to do, of which the README's command took 742.

## What went wrong

Tests picked a random range of ports that was free at that moment. But a cluster's spare nodes, and nodes that a test has killed, do not hold theirs. With six at a time, `GrowthTest`
failed with "waiting until the logs split", which looked like a slow machine: its sixth node had found its port taken. With 12 clusters of 18 ports among 12,768, about one start in 30 overlaps another.
`Ports.freeRange` now also binds the UDP ports of those numbers until its process ends. That needs no lock file, and the kernel cleans up after a crash.

The long tests of modules first ran under `nice` too, when they were only simulations. Once a test with real Raft replicas had joined them, a machine at a load of 300 left it so little CPU
that its group elected no first leader in 30 s. Only lint and the like may be nice.

## Tests that passed only sometimes

Two passes of CI say little about 200 tests on real processes. These had passed twice and were wrong, and the product was right each time.

| Test | It counted on | How often it failed |
| --- | --- | --- |
| One of the memory of identities | no identity being forgotten between two steps of its set-up | once, on an idle machine |
| `RefusedListsTest` | one sending making a second file. A list begins that only with the next entry, so a quick machine can leave one. This cause was read from the code, and not reproduced. | once, on an idle machine |
| `HostileJobsTest` | its event not falling in a large window's last two seconds | at two of ten seconds, every time |
| `MovedRestatementTest`, and seven like it | a backfill never being a duplicate of its own first try | once, on a busy machine |
| `KafkaSourceTest` | its broker starting within 15 s | twice, on a busy machine |
| The Kubernetes test | control keeping its first leader until the time was confirmed. Its nodes' logs show pauses of 2 s, and an election. | once in four runs |
| `DemoTest` | a repair taking longer than a window does to turn final. The demo now sends its event as the window ends. | once in seven runs |

Retrying a failed test would hide a product that is wrong only sometimes. So the system tests were run over and over instead, and a failure now prints the trail and `status`.

## The long system tests now run last

Three runs of CI failed on commits that had just passed it, each in another test, at a load of 100 or more. Linux shares the cores among sessions, and each node has its own, so a test outside the clusters got as much as one node.

| Option | Outcome |
| --- | --- |
| Retry a failed test | Rejected, as above. The last failure was [the product's](bugs/BN-assigned-leader-gives-back-a-handed-group.md), and so were two that the search for more found. |
| Every part in turn | Not tried. The parts' times add up to about an hour. |
| The long system tests after the other parts | Chosen. A run takes about half an hour, where it took 16 to 22 minutes. |

That alone would only have made the races rarer. So the tests were also run with their JVMs paused, their syncs slowed and their cores crowded, and about twenty causes were [mended](bugs).

## All parts at once again

By 0.6 a run took 38 minutes: each of six parts built its own copy, and the long system tests waited for all the others. The target was 20.

Each part was timed with all its descendants' CPU, orphaned nodes included, while other work kept the machine at a load of about 120.

| Part | CPU-s | Wall, s |
| --- | --- | --- |
| The long system tests, 12 classes at a time | 12,000 | 980 |
| The long tests of modules, most of it simulated seeds | 2,050 | 890 |
| Lint, and the planted mistakes | 1,200 | 640 |
| The upgrade, until it failed at its two thirds | 770 | 450 |
| Kubernetes | 180 | 170 |
| One build | 110 | 20 |

A whole run is about 22,000 CPU-s, or 11.5 minutes of 32 cores, so 20 leaves room only if nothing waits. The long system tests passed in that crowd, so the races that had made them run last were mended.

| Option | Outcome |
| --- | --- |
| Start every part at once | Chosen. |
| Parts that only compute run in a session with a nice value of its own | Chosen. A process's nice value counts only within its session, so `nice` alone had not made them yield to nodes. At a load of 250 it starved one simulation past its limit of five minutes. |
| One build, copied with its `target` folders | Chosen, though it saves only 110 CPU-s a part. The guess had been that builds were much of the time. Maven compiled everything again at the new path, until its incremental check was turned off. |
| Several test classes at a time in the README's command | Chosen: one for each 8 cores, so nothing changes on two. It had taken 808 s before its system tests began. |
| An archive of classes for the tests' nodes | Not built. A start costs 5 CPU-s, and there are about 900, so it might save a tenth of a run. |
| The slowest classes first | Not built. Surefire's order needs a file of past times, and the longest class takes 460 s. |

Two runs beside other work took 1,210 and 1,492 s, at loads of 135 and 225. They include a new part: the roll from 0.5.0 stayed when the one from 0.6.0 came, since only it reads that release's archive.
On an idle machine a run took **991 s**, for 23,900 CPU-s. The long system tests took 956 s, and the README's command 941.
