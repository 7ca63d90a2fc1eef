# `export --window --tenant` failed for a tenant with many adjustments

Found by the tester who followed up the leads on connectors and clients, a model.

**How it showed.** 30 MB of adjustments in 100 windows gave exit 2.

**Cause.** It asked for up to 5,000 windows at once, and never for fewer.

**Fix.** `Reads` halves a span that is refused.

**Cost.** None.

**Test.** `ReadsTest.aSpanWithTooManyAdjustmentsIsReadInParts`.
