# Tests of the fixes for late starts, respelt keys, `events --meter` and `token revoke`

## Finds

### 1. Respelt keys get in by other roads (W; BK20 again; three open, three fixed)
P33, P38. A stopped machine bills 64 vCPU-seconds for 0 in each later span of 8 s, with no warning.
`respelt_keys_get_in.py ROAD`: `expected: 0 vCPU-seconds after the stop; got: 64`.

| Road | Cause | State, or lead |
| --- | --- | --- |
| `restate` | `RestateRoute` runs no trial, and the start gets the new key | Open. Run `LevelKeyTrial` on the `--with` build. |
| `move` | A restore compares only the declared sources | Open. Keep a sample of events and keys in the backup. |
| `slow` | `configure` may take 60 s, and `LevelKeyTrial.PATIENCE_S` lets the command pass after 10 | Open. Start the clock once the worker has loaded. |
| `guarded` | `takingTraffic` trusts a guard that may see no event of the level | Fixed |
| `rollback`, `waiting` | It skips a patch of an idle version | Fixed |

### 2. A start dated just after the patch outlives its stop (W; the same bug by another road; fixed)
P33. `LateStart.in` stopped at the patch's time. The old build works until its fence, and computes the open small window's early events.
`stop_during_patch_is_missed.py`: 1,952 for 0 (0.5.0: 1,888; with `stock` it did not show). `early_stop_is_missed.py`: 16 for 8. Both controls pass.

### 3. A late start makes `backup --close` refuse (O; caused by the fix; fixed)
`BackupCommand.requireClosable` takes the automatic order for an operator's. `late_start_refuses_close.py`: exit 1 for 0. The control and the build before pass.

### 4. `token create TOKEN` stores the token as a name (S, minor; fixed)
By reading, the new check then refuses to revoke that name. `check_events_and_tokens.py`: `'create': 3` files.

### 5. After a restore, invoices wait for a search that does not run (O; open; seen once)
`check_late_starts.py archive sealed`: the cluster was lost as the large window sealed. `export` still said "the log is searched" after 70 s, and `status` had no warning.
By reading, the order is `INHERITED`, which `Order.describe` ignores for a level patch. An earlier loss gave the usual refusal for a repriced window.

## Held
- `check_late_starts.py`, about 200 to 400 keys against an integral: `shards kill backfill restate`; `retire upgrade` (data of 0.5.0); `recompute half`. With the fixes above: `future twice shards`; `move future`; `half future pause`.
- `check_events_and_tokens.py`: a tenant's token lists every type after a patch, a retirement and a restart. `token revoke TOKEN` leaves nothing in control's files or the nodes' logs.

## Changed tests
- `UnsureLevelsTest`: stricter. It rightly drops the ambiguity's text, and waits for the mends.
- `LevelKeysTest`: stricter. `LevelsRig`, `FakeNode`: as strict. `JobTesterTest`, `CommandCheckTest`: only added cases.
- `EventsCommandTest`: as strict for the command. `MeterEventsTest`, which is long, now covers the lookup, but not with a tenant's token.

## Leads, not run
- Nodes of both releases side by side; the sink during a search; the road `quiet`; the word `drop`.
- An order given before the fence ends at the ledger's time. With a tenant on several logs, the old build may miss a stop in the next small window.
- `RestateRoute.abandon` answers "a later `restate` came first" for an automatic late-start order.
- A backfilled late start once the log is gone.
