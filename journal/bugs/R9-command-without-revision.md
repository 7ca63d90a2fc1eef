# A command with no revision landed after a later one

**Found by** the authors, who listed it as a known issue of 0.4.

**How it showed.** A proxy held up `ramp_set` to 100%. A rollback was confirmed, and then the step landed.

**Cause.** A request that says nothing of its age is the same bytes whether it was sent before or after the rollback. The node dated it by its arrival.

**Fix.** `POST /v1/commands` answers 428 without `?revision=`. `rollback` and `pause` are exempt: they must work from one line of curl in an incident, and one that lands late
only keeps traffic off a candidate. The node still dates those by their arrival.
`/v1/restate` and its `abandon` had the same hole, and answer 428 without `log_time`.

**Other options.** A warning in the reply reaches nobody, since the sender of a held-up request has gone. `If-Match` is the usual header for 428, but the revision is no entity tag of
`/v1/commands`, and the parameter already existed.

**Cost.** A program that posts commands must read `/v1/status` first. The command line and the console always did.

**Tests.** `RoutesTest.onlyACommandThatStopsARampNeedsNoRevision`, and `aCommandThatDoesNotSayWhatItsSenderHasSeenIsRefusedUnlessItStopsARamp` in `OperationsCases`.
