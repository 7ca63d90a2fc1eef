# Where an amount is looked for, and where a client's bytes are judged

**Problem.** On a running cluster, `{"data": 7}`, `{"data": {"Value": 7}}`, an event wrapped in another and a binary-mode
body that was a JSON string were all accepted and billed as 0. Gzip lost whatever followed a gap between members, with a
success. The Java client's `data` was never looked at, so a key cut inside an emoji reached the log and stuck any job that read it.

## Amounts

| Input | Read or refused | Why |
| --- | --- | --- |
| `Data`, `Value`, a bare number | Read, and also kept as sent | Go and C# write such keys by default. Refusing would turn away events that a job may already read under that spelling. |
| `value` beside `Value` | Refused | Either could be meant. |
| A CloudEvent in `data`, and no amount | Refused | It has two identities and two times, and a guess could count it twice. |
| A string that holds a number or an object | Read | A `text/plain` body is a string in structured mode, and the modes must agree. |

A binary-mode body that declares JSON now goes through the code that reads what follows `"data":`. The two modes had
disagreed because each had a branch of its own. The stencils needed no new check: keys are part of their fixed text.

## The Java client's bytes

| Option | Cost |
| --- | --- |
| In the client | A node would still trust whoever has a token, and an old or hand-made batch gets through. |
| In `Admission` | Every HTTP event would be parsed a second time, on the partition's one thread. |
| **At the client port** | 15 ns an event without `data`, and 220 ns with four fields (the best of 3,000 passes over 2,000 events, on a busy machine). Stencils later cut the 220 to a third. Nothing for HTTP. |

The check is the HTTP parser itself, run over `rest`. A seeded test damages `data` and requires the same answer by both ways.
An event that fails is replaced by one without names, so the partition refuses it in its place and its counters stay right.

**A wrong guess.** For such keys that were already in a log, we expected Jackson's parser of text to take the lone
surrogate that its parser of bytes refuses. In 2.23 both refuse it. A worker now replaces it with U+FFFD and reads the rest.

## Gzip

The JDK's `GZIPInputStream` swallows the error when what follows a member is no header, and has no switch for that.
Commons Compress leaves the source just after a member, so we look at the next byte ourselves. Blanks and zero padding are
passed over, since a body with a final newline was accepted before.

Of 58 variants of two sample files given to `send` (encodings, line ends, comments, `NaN` and so on), none was misread. Eleven
were refused with the line and the cause. A tenant's name in another Unicode normal form is another tenant, as identities are compared exactly.
