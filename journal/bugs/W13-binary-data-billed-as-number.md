# Protobuf and Avro bytes were billed as numbers

**Found by** a tester of edge cases, a model.

**How it showed.** A Protobuf message whose only field was the account "4155550123" billed 4,155,550,123: its tag and its length are both a line feed. An Avro record of the long 25 is the byte `2`, and billed 2.

**Cause.** `DataParser.readOpaque` took whatever spelled a number or an object, under any declared type, since SDKs mislabel JSON.

**Fix.** `Declared` sorts content types. No type, JSON and `text/*` are read as before. A known binary format has no amount, and its bytes go to the job. Under any other type, such as
`application/octet-stream`, an object is read, but bytes that spell a number are refused, since either reading may be wrong. Every path uses this decoder, and the Java client's events are held to it by `RestCheck`.
The log holds each event's amount, so old entries keep theirs.

| Option | Why not |
| --- | --- |
| Refuse all binary data | A job may decode it, and a count needs no amount. |
| Refuse binary data that spells a number, with no list of formats | It would refuse sound Avro records at random: one in 13 of those that hold one long of one byte. |
| Never look at a binary format | JSON that is mislabelled as Avro billed rightly, and would bill 0. So an object is still read if its brace is the very first byte. After blanks it is not: those are the tag and length of a field that holds JSON. |

**The same kind.** Data in a coding that nothing undid counted with no amount: a second `Content-Encoding` header, `Transfer-Encoding: gzip, chunked`, `Content-Transfer-Encoding`, Kafka's `content-encoding`,
and `datacontentencoding` of CloudEvents 0.3. All are refused by name. `utf-8` as a coding is let through, since it changes no byte.

**Tests.** `DeclaredTypesTest`, `SenderHabitsTest.aCodingThatIsNotUndoneIsRefused`, `KafkaBindingTest`.

**One more way.** Spring's Kafka producers name the header `contentType`, and some quote it, so their Protobuf looked like bytes of no type and was still billed. `KafkaBinding` now takes that
header where the standard one is missing (`KafkaBindingTest.springsNameFor...`). No real Spring producer was run.
