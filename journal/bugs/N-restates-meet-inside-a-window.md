# Two restatements that met inside an hour left that hour as it was

**Found by** the tester of invoices, a model.

**How it showed.** Two spans met at a midnight in Asia/Kolkata. Both runs exited 0. Their exports added up to 40, and the export of both together said 10,030.

**Cause.** `restate` takes the windows that lie wholly in its span, and an invoice takes the largest that fit its period.

**Fix.** A run widens its span to a window that it cuts, if the same build has restated the rest and the log still holds it. It names the other cut windows in a warning, and in `left_out`.
A widened run that fails is unfinished under its wider bounds, so an `--abandon` that would free nothing is refused, and names them.

**Other ways.** Refusing such bounds would break the released command, and with windows of a day the log is seldom long enough. Having invoices take the minutes of a cut hour would fail once those expire.
An hour cannot take its minutes' differences, since another version may own it.

**Test.** `RestateBoundsTest`. A span that leaves a window cut is now [refused](N-restate-leaves-cut-window.md).
