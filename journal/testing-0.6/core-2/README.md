# The core: clocks and identities after their fixes

Found at 9a1920d6 by a model, on real processes. Causes come from reading the code. The scripts take one to three minutes, and those of clocks need a C compiler.

## 1. Rebooted clocks that are behind outvote a machine that ran on (caused by the fix of B73)

**Class:** W, and H with one wrong clock.

Two machines of three lose power. The third runs on, with a right clock and uptime.

- They return with clocks that stood still meanwhile, as without a battery. Log time stays behind by the outage, **with no warning**, and present events are refused as `too_early`.
- `--one`: one stays dead, and the other returns five hours behind (a hardware clock in local time). That is **one** wrong clock. Log time does not cross the outage, present events stay `unknown`, and no warning names a clock.

0.5.0 crosses the gap and accepts the events. **It takes** an outage longer than `max-future` (5 minutes by default; 5 s here). After a shorter one, by reading, windows only turn final that much late.

**Promise:** P99, P14, P100. "One clock is wrong, or any number of them jump: log time does not follow". "An outage through which one machine did not restart: crosses the gap". "While log time is behind, present events are answered `unknown`, not refused."

**Cause:** `Timekeepers.reachedBy` gives a clock with no witness a full vote, and `ClusterClock.vote` caps the witness's time by it. In the first form `assess` then says `CLOCKS`, so the rebooted nodes take the wrong time as their witness, and `RealTimeBound` refuses by it. `assess` sets no trouble in either form.

**Lead for a fix:** a clock with no witness that is far behind the last tick (a minute, so that a late heartbeat is not taken for one) is surely wrong: leave it out of the voters. That mends `--one`.
The first form looks exactly like B73 from inside. There, keep the cap, but while a witness older than the outage is ahead of a time that rests on clocks alone, warn, and put the gap in `clocksAheadMs` so that events get `unknown`.

**Script:** `rebooted_slow_clocks_outvote_uptime.py`: `expected: log time right, ['accepted']; got: log time behind, ['too_early', 'unknown']`.
The default and `--one` each showed in 2 of 2 runs, and each passed on 0.5.0. The default's control passed. `--far` was not run. It is not mended.

## 2. A leap of the clock source on control's leader moves log time (B73 by another road)

**Class:** W.

Three nodes are up. On control's leader the wall clock and the uptime leap 30 s together. Log time leaps too: a future window seals, and all present events are `too_late`. It cannot be undone.

**It takes** something rare: a leap of one machine's monotonic clock, as from a faulty clock source or a migration.

**Promise:** P99, "never runs ahead of real time", "One clock is wrong"; "steps only to a time that most have reached".

**Cause:** every reading in `Timekeepers.read` is an offset from the leader's monotonic clock, so all leap with it. `ControlLeader.tick` ticks at `nowMs + offset` before any new heartbeat has come, and `ClusterClock.latestMs` lets the time "always run on".

**Lead for a fix:** log a tick more than `JUMP_MS` past the last only once most nodes have themselves reported such a time, not carried on by the leader's clock. That should also end the case that B73 left, a gaining leader with two nodes up.

**Script:** `leaders_leap_moves_log_time.py`: `expected: nothing ahead; got: log time ahead, present events too_late, a future window sealed`.
2 of 2 runs, and the control passed. It shows on 0.5.0 too. `check_clocks.py --two-up` shows the case that B73's file admits, on real nodes: the manual and the known issues do not list it.

## 3. Renewals keep full nodes full, for every tenant (caused by the fixes of B71 and B72)

**Class:** H.

A burst fills the room for identities once. One sender retries a request of 500 counted events and a new one, stamping each attempt anew. Each attempt renews the 500, though the node is full.
It held up to 8,600 identities with room for 3,000, and other tenants still got 429 after four times `--remember`. The retry waits for the room that it takes itself.
0.5.0 has room again after 27 s, but then counts the 500 again.

**It takes** full nodes, and retries with new times that come faster than room / `--remember`. The room was set by the tests' `switchyard.mostIdentities`; a node whose real memory is full was not tried, and may run out of it.

**Promise:** P91, "When the faults end, every event gets a verdict". The changelog says only that a renewal takes the room of a new event.

**Cause:** `Admission.judge` calls `acceptNew` under `RESENDS_ONLY`. `renewIfLater` covers only the present, so the same identity is stored again every two seconds.

**Lead for a fix:** let a renewal under `RESENDS_ONLY` cover a longer time ahead, such as `max-future`, which bounds the copies. Or count no served second while full, and answer a later-timed resend `unknown` there.

**Script:** `renewals_keep_nodes_full.py`: `expected: room again; got: still full after four times --remember`. 2 of 2 runs. The control and 0.5.0 passed.

## 4. B71 still bills an unchanged record after a restore from an archive, a closing, or an upgrade

**Class:** W. B71's file lists these roads as left. The manual and the known issues do not, and the changelog calls the bug fixed.

A retry with a later time is answered `duplicate`. The very same record, backfilled once the first event has been forgotten, is `adjusted`.

**Promise:** "Later, only a resend with a new time counts" (keeping-data), P64.

**Cause:** the archive has no renewals, and `RestorePoint.forgottenThroughS` goes by counted events alone. `Admission.judge` renews nothing while closed, or at cluster version 1.

**Lead for a fix:** archive `Batch.renewed` as identities of its tick. While closed, answer `unknown` where a renewal would be needed.

**Script:** `unrenewed_duplicate_bills_again.py`, also with `--closed`: `expected: 20 events billed; got: 40 events billed`. The default showed in 2 of 2 runs, and the control passed. With other traffic after `reopen`, `--closed` showed in 1 of 2, since the gap ends once later events are forgotten too. Without it, as now, it showed in 2 of 2.
An earlier form, which restored before the first events had left `--remember`, passed. The record of an upgrade showed it twice, for retries from before `upgrade finalize`.

## What held

`record/` is the checked record. Its load now resends retries' own records, upgrades from `$OLD`, and runs `confirm-restore`. Its step that abandons repriced orders has not met one yet.
The checker now also checks that a duplicate's record never counts later, log time (P99), `remembered_since` and `certain_since` (P13), problem documents (P26), stable `/owners` and standings that seal too soon (P69, in part). It caught a dropped and a doubled event that were planted.
The other promises that it did not check, it still does not. No node exited by itself.

| Plan, with faults between | Events | Verdict |
| --- | --- | --- |
| `--remember 100s`, two widenings, an archive's restore, a move | 101,000 | One event, answered `may_have_counted`, was in invoices after a full restart and `late bill`. It had never counted before, so the checker now allows that. That record was not checked again. |
| 0.5.0, a rolling upgrade, finalize; 3, 6, 12 nodes in zones; two splits, three widenings, `--remember 70s` | 110,000 | holds, but for find 4 |
| Two shards, full disks, two restores from archives | 75,000 | holds, without last reads: the rig left a repriced order, so its move was refused |
| An archive's restore, a move, a backup's restore | 40,000 | holds; both queries of PostgreSQL were refused |

- `check_resends.py`: 386,000 duplicates with `--remember 20s`, through seven widenings, kills, pauses, a lost disk and full room. No acknowledged record counted later.
- `check_clocks.py`: small steps back with four failovers and reboots (B75). An archive whose time had jumped is refused.
- `check_jumped_restore.py`: a backfill whose small window is restored, and whose large one is left out, counts once (B74).

Of the earlier leads, these ran: 1, 3, 4 and 5 of time-fixes (but not times beyond `max-future`), and of the clocks', the archive whose time is ahead. None of history's, identities' or raft's ran as a directed test.

## Changed tests

Only those of these fixes were read.

| Test | Verdict |
| --- | --- |
| `LongMemoryTest` | Weaker. It sizes the room by what is held, and sends its new event before the resends, so it no longer shows that resends leave room: find 3. |
| `MovedIdentitiesTest` | As strict. |
| `AdmissionTest` | Drops `NO_ROOM` for a mixed run, as the fix intends. |
| `RestoreTest`, `LogTimeTest`, `InheritanceTest`, `WideLookupTest` | No assertion was removed. |

## Leads

- Seen once: after a second restore, a repriced order reads "`restate` has begun and not finished", and no longer says that totals may have changed.
- A renewal dates its file to the present. So one resend during a long, ordered import of history should make all the rest `may_have_counted` one `--remember` later.
- After a widening or restart, unchanged resends are renewed too, so a rewound source can double the room.
- `PartitionState.inheritance` copies the parent's present `Widenings`, which can be later than the split, and differ by replica.
- Two fast clocks among three survivors of five; a slow machine as the only one that did not reboot; retention across a long gap; wrong clocks beyond simple steps in a mixed cluster; the Java client's back-off on a mixed run; B72's own outage of one new log.
