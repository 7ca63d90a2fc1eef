# `send` bills a part of a damaged event that is itself a whole event

**Found by** the tester of the connectors' fixes, a model.

**How it shows.** In `{"data":{"value":123},}{"specversion":…}`, the head is refused and the tail counts with no amount. The mended line is a duplicate.

**Cause.** The same bytes are a broken object followed by a sound event without `data`, which must count.

**Tries.** None. Refusing whatever adjoins a broken object would cost sound events of files with no line ends, and a line end between the braces would defeat it.
[Two more cases](N-send-bills-half-in-any-layout.md) are as ambiguous.

**Fix.** In 0.5, [nothing of a broken line is sent](../sending-damaged-files.md).

**Test.** `EventFileTest.noPartOfALineIsGivenOutUnlessAllOfItIsJson`.
