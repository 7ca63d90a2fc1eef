# One event with 1,500 similar keys stopped the stock job

**Found by** the tester of an event's path, a model.

**How it showed.** An accepted event had a map with keys such as `/data/shards/014/009/009`. The job was stuck on it with "the event's data is not JSON", and no window turned final again.

**Cause.** Ingest has its own scanner, but a job's `data` is read by Jackson. Its hash of a name only adds up the bytes after the twelfth, so such keys collide, and it took that for an attack.

**Fix.** That check is off, there and in the shared mapper, which reads events for the lists of refusals and for `send`. An event's size bounds the cost of the collisions.
Turning the table of names off was the other way. Jackson then uses another parser, which reads half a surrogate pair in a key differently, so old events would have changed their rows.
A stuck cluster goes on after the upgrade, since the event is still in the log.

**Test.** `EventViewTest.aJobAndTheListOfRefusalsCanReadManyKeysThatDifferOnlyAtTheirEnds`.
