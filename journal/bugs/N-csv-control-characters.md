# CSV names that start with U+007F to U+009F got no apostrophe

Found by a tester of clients and connectors, a model.

**How it showed.** By reading the code against the manual.

**Cause.** Only characters up to the space counted as controls.

**Fix.** `Csv.defuse` uses `Character.isISOControl`.

**Cost.** None.

**Test.** `CsvTest`.
