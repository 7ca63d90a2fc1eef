# A `--last` tenant moved before 100%

**Found by** a tester of release 0.5, a model.

**How it showed.** A later step that named another tenant, or a plan that named none, moved it at 99%.

**Cause.** A step inherited both lists or neither, and a plan neither.

**Fix.** Each step and plan adds to the ramp's lists. A tenant leaves one by being named for the other.

**Cost.** A step is refused if it names a tenant first that shares a bucket with an earlier step's last.

**Test.** `NamedTenantsTest`.
