# Binary mode ignored the declared charset

**Found by** the tester of the data path, a model.

**How it showed.** The same data in UTF-16 billed 5 in structured mode and 0 in binary mode. In ISO-8859-1 it was refused.

**Cause.** Only the HTTP route converted charsets, and only for structured bodies.

**Fix.** The decoder converts `data_base64`, which is also how binary mode arrives, so Kafka's binding and structured events are covered too.
A name that is no charset, such as `binary`, is ignored as before. JSON in UTF-16 that names no charset is refused.

**A slip.** `Charset.isSupported` throws on a name that starts with an underscore, which ended `send` and the Kafka source. The tester of these fixes, a model, found it.
It also found that UTF-8 with its mark, under a label of Latin-1, now billed 0. The mark wins.

**Undone in 0.5,** since [labels lie](W14-charset-label-splits-tenant.md). Both modes now refuse what is not UTF-8.
