# The chart could not reach an archive

**Found by** a tester of the packaging, a model.

**How it showed.** It had no value for variables, volumes or a service account, and its schema refused others.

**Cause.** The chart was older than the archive.

**Fix.** The values `env`, `envSecret`, `serviceAccount` and `archiveClaim`.

**Cost.** None.

**Test.** `ChartTest` renders the chart with each value. No test installs it with an archive.
