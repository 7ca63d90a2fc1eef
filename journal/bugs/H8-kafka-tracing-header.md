# A tracing header made a Kafka record a dead letter

**How it showed.** A record with `ce_traceparent` twice was refused, and so was a whole JSON event with that header once.

**Cause.** Any repeated attribute was an error, and any `ce_` header meant binary mode.

**Fix.** Of a repeated extension the last is kept, as Kafka's `lastHeader` does. An attribute that a bill depends on may be repeated only unchanged, and only such an attribute chooses binary mode.

**Test.** `KafkaBindingTest`.
