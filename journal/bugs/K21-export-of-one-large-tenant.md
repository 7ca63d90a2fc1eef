# `export --period` ran out of memory on one large tenant

**Found by** the model that built the export, which noted it as a limit.

**How it showed.** A tenant's distinct members over the period had to fit the command's heap, twice over while they were sorted.

**Cause.** The command halves a range of buckets until it fits, and one bucket cannot be halved.

**Fix.** A bucket or tenant that does not fit goes through the nodes' own sorter, in temporary files (`SumOnDisk`). Dividing its rows by hash would have needed no disk, but would have lost their order, and cut distinct meters.

**Cost.** Room for about three times those rows in the temporary folder. Their first reply may be computed twice. A command that is killed leaves the files.

**Test.** `LargeTenantTest`.
