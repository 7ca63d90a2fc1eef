# Restores and moves, after 3a8319ee, e5fff769, 20c81306 and 84919186 (at fcce1a60)

Found by a model, on unchanged nodes. Run a script from the root of a built checkout, with `$PORT` set, and `$OLD5` a built checkout of 0.5.0. They need rig.py, kit.py and fleet.py beside them.

## 1. W, open, new with these fixes: the command that `restore` prints after a move reprices other owners' backfills

- **What happens:** v2 (price 7) had 5% of the buckets and was rolled back. The cluster moves to one with v1's very code. `restore` prints `restate --from … --to … --with VERSION --later-backfills` for v2, and the operator runs it with v2's code.
  A backfill of a tenant that v2 never owned then gets v2's price: **701 for 101**, sealed and unmarked. 9a1920d6 billed that tenant rightly, and the canary wrongly (107 for 707).
- **Promise:** docs/corrections.md, rule 1; docs/disasters.md, "A planned move".
- **Cause:** `Era.ownersLeftBehind` makes heads that have a span, but no owner or buckets. `BackfillStep.planHeads` gives a head every bucket, and so does the head of `Restatement.takeLaterBackfills`. By reading, all tenants' backfills in that span also wait until then, and the span runs from the owner's first window to its last.
- **Lead:** a head needs the old owner's cells, by that era's routing, and a hand-over must keep to them. Where two owners with other code share a window, one command cannot name both builds, so refuse it without `--tenant`. Until then, give the printed command with `--tenant` where owners shared a span (not run).
- **Script:** `hand_over_after_move_reprices_others.py`: `expected: [{'m': 101}, {'m': 707}]; got: [{'m': 701}, {'m': 707}]`, twice. Its control passed.

## 2. W, new with 20c81306, open on main: a plain patch soon after a restore reprices old events

- **What happens:** a plain patch fell into the open large window before the loss. Another comes as soon as `restore` has returned. The window seals at **9,900 for 1,500**, with no warning. The script's job takes 10 ms an event, as a stand-in for a long replay.
- **Promise:** docs/disasters.md, "each event with its old build", and "Repeat the last seconds' commands".
- **Cause:** `NodeFeedHost.shiftAfter` ends all turns at a patch, and `restore` returns before they are over.
- **Fix:** `BuildWatch` refuses a plain patch until then. `--recompute` goes through. `OpenTurnsTest` fails without it.
- **Script:** `patch_after_restore_reprices.py`: `expected: 1500, or it waits; got: {'m': 9900}`, and 10,500 in a second run. Its control passed, and so did the fix. At 9a1920d6 the invoice waits.

## 3. W, new with 20c81306, fixed in 6f3b3da6: a second loss soon after a restore reprices old events

- **What happens:** the heir is lost once its archive passes `restore --check`, but before a cut has all commits of the replaced builds. The third cluster seals **10,500 for 1,500**, with no warning.
- **Promise:** as in 2.
- **Cause:** `HistoryCopy.Cluster.cut` had only the stints that the ledger had seen so far.
- **Fix:** `ClusterCut.withTurns`. Its unit test covers that method, and only the script covers the call in `HistoryCopy`.
- **Script:** `second_loss_reprices.py`: `expected: 1500, or it waits; got: {'m': 10500}`. Its control passed, and so did the fix.
  It needs no slow job: `check_twin.py 1 --again "sleep 5" "patch v1 --set price=2 --set extra=1" "sleep 10" "patch v1 --set price=4"` gave 3,941 for 2,519, and a level of 912 for 638.

## What held (one run each)

- `check_twin.py` compares sums, a distinct meter and levels with the original's, after one restore: two plain patches, one adding a level; a patch, a recompute and a patch; a candidate that is patched between two plans.
  Seeds `8` and `5 --logs` (twice the logs) were exact too. With `--old`, a patch in an archive of 0.5.0 makes invoices wait, as documented.
- `check_old_release.py`, on data of 0.5.0: `archive`, `move --standby`, `move --old-command` and `backup --standby`. Invoices were right, each restore could be run again, and both feeds took the old positions. The last needs `upgrade finalize` and `confirm-restore` beyond 0.5.0's steps, and says so.
- `check_used_file.py`: a copy of a used file is refused, a second `--close` into that file vouches, and a stranger's position gets 409.
- An earlier tester's `caught_after_restore_marks_nothing.py`, `restore_unguards_sealed_windows.py` and `restore_drops_backfilled_stop.py` pass.

84919186 is no fix, but a test that is expected to fail. `restore_merges_waiting_backfills.py` still gave 1 for 1,001, twice.

## Changed tests (by reading)

- `RestoreTest`, `PlannedMoveTest`: marks of expected failure are gone, and cases are added. Stricter.
- `LateAdditionInvoicesTest`: two marks are gone, and one restatement takes the whole large window. As strict.
- `RestoredPatchesTest`: stricter. It begins the heir's archive only after the restore, and waits for it, which hid find 3.
- `UnconfirmedRestoreTest`: the refusal before `upgrade finalize` moved to a unit test of a static method, so this test no longer shows that the route calls it. Weaker. `check_old_release.py backup --standby` shows that it does.
- `RelivedControlTest` is deleted with the two behaviours that the fix rightly ends. `RelivedEpochsTest` takes its place.
- `TestCluster` is as before. The simulator's `Builds` and `Gateway` only gain a case. As strict.

## Leads

- `check_twin.py 1 --again`, in an earlier form, made invoices wait after plain patches with the same `--logs`. The first patch came seconds after the founding, so perhaps no cut saw the build. Not looked into.
- By reading: `rollback --recompute` and a guard's repair also end a version's turns, but may recompute only some of their windows.
- Not run: a flaw that keeps its log; `restore --remember`; a jar caught after a move; turns with a split or a failover.
